# An error handler that threw in a sync hung the job

**Showed.** On an ordinary path, one rank's `MPI_File_sync` failed and its handler threw. The other rank never left the call. Under MPICH alone the job ends.

**Found by.** A tester of the clients.

**Cause.** `sync_path` in `bindings/mpiio/shim/paths.c` does not defer the handler, and has a collective step after the call to MPI.

**Fix.** The handler is [called last](handler-that-closes-the-file.md).

**Test.** `paths/handler_that_throws_in_a_sync_hangs_the_job`.
