# Fortran: a component that is passed on is saved from a copy (a limit)

**Showed.** A program gave `cells%t` to a procedure of its own, which gave it to `layout%add`. The save gave `SHEAF_OK`, with 1000 wrong cells of 1000.

**Found by.** The fix of [components](fortran-component.md), which left it.

**Cause.** gfortran 12 packs the component into a temporary for the program's procedure, even if the dummy is a `target` of assumed shape. That is before any of Sheaf's code runs.

**Fix.** None is possible in `add`. Its descriptors of such a copy and of a real local array were compared. They have the same length, bounds, stride and attributes, and lie side by side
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

**Test.** `interfaces/fortran_layout_saves_what_outlives_it`.

**Cost.** None.
