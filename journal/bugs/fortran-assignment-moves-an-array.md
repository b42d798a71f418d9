# Fortran: an assignment moved an array, and every save stored freed memory

**Showed.** A model added an allocatable field once. A procedure did `field = cshift(old, 1)`, of the same shape. Every save gave `SHEAF_OK`, with 1,000 wrong cells of 1,000.

**Found by.** A tester of the clients.

**Cause.** gfortran gives the field new memory in that assignment, as it does in `state = next`, and the layout kept the address from `add`.

**Fix.** An address on the heap serves one call, and the model adds the variable again before each. `sheaf_memory_mark` tells the heap from static memory and live stack frames, which serve as before.
That alone would leave the first save of a model that adds, computes and saves. So `add` also hashes 16 samples of the memory, both ends included, and the call is refused if those have changed or are unmapped.

| option | why it lost |
| --- | --- |
| follow the variable through its descriptor | gfortran does pass the variable's own. But that of a main program or a procedure is on the stack, and cannot be told from the temporary one of a section or an argument. Nor can an allocatable be told from a pointer that is used for one field after another |
| an `add` for allocatables | the standard gives no way to keep a reference to one, and [the pair is ambiguous](fortran-component-passed-on.md) |
| ask the allocator whether the memory is in use | the next field of that size gets it |
| copy in `add` | it doubles the memory, and does nothing for a load |

**What is left.** The samples are evidence, and no proof. A program that ignores the guide, and moves a variable between `add` and its first call, is not told of that call if the freed
memory still looks the same. Its second call is refused in any case. [A compiler's temporary copy](fortran-component-passed-on.md) is treated alike if it is on the heap, and is not noticed on the stack.

**Test.** `interfaces/fortran_assignment_makes_a_layout_save_freed_memory`, and `moving` in `bindings/tests/interface.f90`.
`interfaces/fortran_first_save_after_a_move_holds_freed_memory` showed what was left, until [a later rule](fortran-swap-before-the-first-save.md) replaced this one.

**Cost.** Models that add an allocatable once must now add it before each call. Each such variable costs two pipes and 2 KiB of copying in a call.
