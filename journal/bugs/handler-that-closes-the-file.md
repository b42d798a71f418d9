# An error handler that closed the file crashed the job

**Showed.** On an ordinary path, `MPI_File_sync`, `MPI_File_set_size` or `MPI_File_write_ordered` failed, and the handler closed the file. The rank died of `SIGSEGV`.

**Found by.** A tester of the clients.

**Cause.** Those calls do not defer the handler, and `after_change` in `bindings/mpiio/shim/paths.c` then uses the file that the close has freed.

**Fix.** None yet.

**Test.** `paths/handler_that_closes_the_file_crashes_the_job`.
