# Under MPICH 5 an error vanishes if the program has a handler

**Showed.** A call on an ordinary path failed, or the open of any file did. The program's handler was not called, and the call gave `MPI_SUCCESS`.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** MPICH 5 returns success once it has called a program's handler. The layer only [notes that call](handler-that-closes-the-file.md), and `end_deferral` drops the note after a success.

**Fix.** The error is noted with the handler. Every call of MPI's on a file goes through `NATIVE_FILE`, which gives that error in place of success.

**Test.** `paths/handler_is_never_called_under_mpich_5`.
