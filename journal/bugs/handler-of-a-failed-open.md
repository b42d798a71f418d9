# The error handler of a failed open got a file

**Showed.** MPI gives that handler `MPI_FILE_NULL`. For a stored file it got an open one, so a model took its cold start for a failed read, and aborted.

**Found by.** A tester of the clients.

**Cause.** `conclude_and_close` in `bindings/mpiio/shim/errors.c` calls the handler on the stand-in.

**Fix.** An open and a deletion [call the handler last](handler-that-closes-the-file.md), with `MPI_FILE_NULL`. A handler that has no relay still gets the stand-in.

**Test.** `stored/handler_of_a_failed_open_gets_a_file`.
