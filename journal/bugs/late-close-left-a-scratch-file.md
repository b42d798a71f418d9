# A close after `MPI_Finalize` succeeded, and left its scratch file

**Showed.** A file with `MPI_MODE_DELETE_ON_CLOSE` was synced, and closed after `MPI_Finalize`. The close succeeded, and the file stayed. So it was on ordinary paths.

**Found by.** A tester of the fix of [handles that are never closed](unclosed-handle-deleted-later-saves.md).

**Cause.** `MPI_Finalize` ignores the flag, and the late close only repeated its result.

**Fix.** That close fails, and says why. It does not delete, since the ranks can no longer agree on anything. MPI itself forbids such a close.

**Test.** `scratch_file_closed_after_finalize_stays`, in `stored` and in `paths`.

**Cost.** Such a file, if it was synced, must be removed by hand.
