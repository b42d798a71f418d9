# An exit without finalizing left half a save undoubted

**Showed.** An error path closed half an HDF5 file, and ended as Fortran's `stop` does, with 0 and without `MPI_Finalize`. The restart read the half.

**Found by.** A tester, which was a language model.

**Cause.** Only a status other than 0 counted as an error.

**Fix.** So does any exit that has not finalized. `_exit` runs no code of Sheaf's, and is still like a kill.

**Test.** `stored/exit_without_finalize_or_handlers_leaves_half_a_save_undoubted`, which is expected to fail for `_exit` alone.

**Cost.** None.
