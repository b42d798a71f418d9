# Fortran: a component that is passed on is saved from a copy

**Showed.** A program gave `cells%t` to a procedure of its own, which gave it to `layout%add`. The save gave `SHEAF_OK`, with 1000 wrong cells of 1000.

**Found by.** The fix of [components](fortran-component.md), which left it.

**Cause.** gfortran 12 packs the component into a temporary for the program's procedure, even if the dummy is a `target` of assumed shape. That is before any of Sheaf's code runs.

**Fix.** Outside `add_fields`, only static memory may be added. An address on the stack is refused there, as one on the heap was already, and the message says to give the variable `save`.
No copy is static, so the rule need not tell a copy from a variable. The rest of this file shows why nothing narrower works.

**No check in `add` finds the copy.** Its descriptors of such a copy and of a real local array were compared. They have the same length, bounds, stride and attributes, and lie side by side
on the stack, or on the heap if the size is known only at run time. So whatever refuses one refuses the other. Nor can the save tell, since a copy on the stack lies in a frame that is still alive.
If the procedure takes a `pointer, intent(in)`, no copy is made, and the save refuses the component. `-Warray-temporaries` names each copy.

**Other interfaces were tried**, for the compiler to refuse the procedure's argument. None is a fix.

| what `add` takes | why not |
| --- | --- |
| an allocatable in one procedure, and all else in another that refuses what is not static | gfortran rejects the pair as ambiguous, as the standard asks |
| only an allocatable or a true pointer | No scalar, array of fixed size or section compiles any more. The procedure's author then writes `p => field`, which points at the same copy |
| a `contiguous` pointer | No plain pointer compiles any more. The procedure's author then declares his argument `contiguous` or with a size, for which strided sections are copied too |

Whatever accepts a pointer accepts the copy, which is a true target until the procedure returns. Only an interface for allocatables alone would be safe, and it could not save most models' variables.
The standard forbids this copy for a `target` of assumed shape, so the fix belongs in the compiler.

**With [`add_fields`](fortran-swap-before-the-first-save.md)**, a copy on the stack that is made within that procedure is always refused, since its frame has ended. So is [one on the heap](fortran-saves-a-freed-local-of-add-fields.md).

**A wrong guess.** We argued that no fix exists, since neither can be told from a variable. A tester refuted that: a fix need not tell them apart, because the copy is right while `add` runs.
Either design below would also have to refuse the stack outside `add_fields`. Neither is built.

| design | what it needs |
| --- | --- |
| a save takes the bytes within `add`, and a load runs `add_fields` again to deliver them | The tester's prototype works. It holds every variable twice, which promise 18 forbids |
| `add` hashes all the bytes, and the save fails unless those that it has sent have that hash | A hash on every path by which a rank's bytes leave it, and a vote before the commit. A load needs something else |

**Why all of the stack is refused.** gfortran keeps even a main program's small arrays there, and with `-fopenmp` all of them. `examples/heat` adds three through a procedure, just as the faulty program adds its copy.
`add` gets the same descriptor from both, and the save finds the bytes unchanged in both. So any check that refuses the one refuses the other.
Nor does it help to trust scalars, or the frame that calls `add`: an inlined procedure has its locals and its copies in its caller's frame.

**Test.** `interfaces/fortran_saves_a_compilers_copy`, `interfaces/fortran_saves_a_small_local_that_has_ended` and `interfaces/fortran_layout_saves_what_outlives_it`.

**Cost.** A model that adds a variable of its main program or of a procedure once, as the guide did with `step`, must give it `save` or add it in `add_fields`. Its first call says so.
