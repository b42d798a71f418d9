# A failed close skipped the program's error handler

**Showed.** With `MPI_ERRORS_ARE_FATAL` and a `TMPDIR` that the node lacked, a job went on after a failed close, and deleted its previous checkpoint.

**Cause.** MPI calls a handler only for an open file, so Sheaf opens a temporary one. If it could not, it only returned the error. Failed opens and deletes did the same.

**Fix.** `/tmp` and `/dev/shm` are tried too. If there is still no such file, and the handler is not `MPI_ERRORS_RETURN`, the job is ended with a message.

**Test.** `testing/regressions/paths/failed_close_skips_the_fatal_handler`, and `test_a_fatal_error_handler_ends_the_job_even_without_descriptors`.

**Cost.** A program whose own handler would have carried on is ended, if it has an error and can open no temporary file either.
