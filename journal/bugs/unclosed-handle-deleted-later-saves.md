# `MPI_Finalize` deleted a stored file for a handle that was never closed

**Showed.** A job opened its restart file with `MPI_MODE_DELETE_ON_CLOSE`, never closed that handle, and saved the file. After `MPI_Finalize` all its checkpoints had gone.
[Ordinary paths](paths-unclosed-handle-deleted-a-save.md) had a twin.

**Found by.** A tester.

**Cause.** The end of the program counted as a close of that handle.

**Fix.** There the flag has no effect, as with MPI alone. The handle is treated like any other that is still open.

**Test.** `stored/unclosed_reader_deletes_later_saves`.

**Cost.** A scratch file that is synced and never closed stays.
