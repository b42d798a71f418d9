# A failed close skipped the program's error handler

**Showed.** With `MPI_ERRORS_ARE_FATAL` and a `TMPDIR` that the node lacked, a job went on after a failed close, and deleted its previous checkpoint.

**Found by.** The outside review.

**Cause.** MPI calls a handler only for an open file, so Sheaf opens a temporary one. If it could not, it only returned the error. Failed opens and deletes did the same.

**Fix.** `/tmp` and `/dev/shm` are tried too. If there is still no such file, Sheaf calls the program's handler function itself. Any other handler, fatal or not, it has MPI call, by a deletion that must fail.
At first Sheaf aborted the job itself, even for a handler that would have carried on. A review of the fix found that.

**Test.** `testing/regressions/paths/failed_close_skips_the_fatal_handler`, `own_error_handler_is_not_called`, and `test_a_fatal_error_handler_ends_the_job_even_without_descriptors`.

**Cost.** Sheaf knows only the newest handler of each of a program's first eight functions, and none that Open MPI's Fortran has made.
Any other is given the deletion's code, if no temporary file can be opened. The call still returns the right one.
