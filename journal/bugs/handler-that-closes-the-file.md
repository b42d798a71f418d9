# An error handler that closed the file crashed the job

**Showed.** On an ordinary path, `MPI_File_sync`, `MPI_File_set_size` or `MPI_File_write_ordered` failed, and the handler closed the file. The rank died of `SIGSEGV`.

**Found by.** A tester of the clients.

**Cause.** Those calls do not defer the handler, and `after_change` in `bindings/mpiio/shim/paths.c` then uses the file that the close has freed.

**Fix.** Every call on a file, its open and its deletion only note the handler, and call it last (`WITH_HANDLER_LAST`). If MPI refuses the arguments of a sync or a resize, the other ranks may still be in
its call, so that handler is called at once, and the file is then looked up again. A close frees what it holds before it calls the handler, which may close the handle once more.

**Test.** `paths/handler_that_closes_the_file_crashes_the_job`, `paths/handler_that_closes_the_file_crashes_other_calls`.

**Cost.** This covers a program's first eight handler functions, and under Open MPI only those that are made through its C interface.
