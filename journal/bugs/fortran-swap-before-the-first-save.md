# Fortran: after a swap of two levels, the first save stored the old one

**Showed.** A model added its field earlier than the guide says, swapped in the next level with `move_alloc`, and saved. That gave `SHEAF_OK`, with 100 wrong cells of 100.

**Found by.** A tester of the clients.

**Cause.** `may_have_moved` in `sheaf.f90` compares samples at the old address. A swap neither frees nor changes that memory, so they always match.

**Fix.** An address on the heap is taken only within the call that uses it. A save or a load runs the model's `add_fields` on a copy of the layout, and refuses any such
address from before. So no step of the model lies between an `add` and its use. That also ends [a move after which the freed memory looks the same](fortran-assignment-moves-an-array.md).

No check could have kept `add` just before the call. A right program adds `t` and saves. This one adds `t`, swaps two descriptors and saves. Sheaf gets the same calls from both,
and finds the same bytes at every address that it was given.

| option | why it lost |
| --- | --- |
| a call that opens a time in which to add, which the save closes | A model can compute within that too |
| variables as arguments of the save, of a type that no program can declare | It would also end [the compiler's copy](fortran-component-passed-on.md). But one statement must then name every variable, so a component cannot add its own. Models would keep lists of pointers, which go stale just as a layout does |

**What is left.** `add_fields` may itself free or move what it has added, as it does with a local allocatable. [A later fix](fortran-saves-a-freed-local-of-add-fields.md) refuses that. Its local variables on the stack are always refused.

**Test.** `interfaces/fortran_swap_makes_the_first_save_store_the_old_level`, `interfaces/fortran_first_save_after_a_move_holds_freed_memory`, and `moving` in `bindings/tests/interface.f90`.

**Cost.** A model must move the `add` of each allocatable into a procedure. Each call copies the layout.
