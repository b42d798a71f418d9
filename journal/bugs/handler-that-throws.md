# An error handler that threw aborted the job

**Showed.** Under `SHEAF_PATHS`, a C++ program died when its handler threw from a failed `MPI_File_open`.

**Found by.** The outside review.

**Cause.** MPI's open is called from Rust, through which an exception cannot pass.

**Fix.** The handler is only noted during that open, and is called once Rust has returned, if the open has failed for good. Swapping MPI's default handler
for the time would have let another thread's file inherit the wrong one.

**Test.** `testing/regressions/paths/error_handler_that_throws_aborts`.
`paths/ninth_error_handler_that_throws_aborts` shows a case that is still open, and is expected to fail.

**Cost.** This covers a program's first eight handler functions. Under Open MPI they no longer get its extra arguments, which the standard leaves undefined.
