# An exit without finalizing left half a save undoubted

**Showed.** An error path closed half an HDF5 file, and ended as Fortran's `stop` does, with 0 and without `MPI_Finalize`. The restart read the half.

**Found by.** A tester, which was a language model.

**Cause.** Only a status other than 0 counted as an error.

**Fix.** So does any exit that has not finalized. `_exit`, `_Exit` and `quick_exit` run no handler, so the layer takes those calls over too.
One that MPI itself makes is still like a kill, or a model that saves in one open would need a person after each lost node.
At first a signal's handler was exempt too, and was told by a blocked signal. A tester then read half a save of a model that only blocks one. A handler may also close the file itself, so that guess has gone.

**Test.** `stored/exit_without_finalize_or_handlers_leaves_half_a_save_undoubted`.

**Cost.** A program that leaves by `_exit` with an error, or without finalizing, now pays as one that calls `exit` does. If its handler has interrupted `malloc`, the exit can take 65 s.
