# An error that should throw aborts the job

**Showed.** Under MPICH, a stored file had `MPI::ERRORS_THROW_EXCEPTIONS`. A call that failed aborted the job.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** For that handler `MPI_File_call_errhandler`, which `conclude` calls, itself fails, and that goes to the fatal handler of `MPI_COMM_WORLD`.

**Fix.** `conclude` only returns the error for that handler, and the bindings throw it.

**Test.** `paths/error_that_should_throw_aborts_the_job`.
