# Os path exists in threads aborts the job

**Showed.** Once netCDF4 is imported, os.path.exists of a missing name that SHEAF_FILES matches, in other threads of an MPI_THREAD_FUNNELED rank, aborts or
crashes the job. That breaks promise 138.

**Found by.** A tester of the fixes. One of those brought it in.

**Cause.** `is_in_store` in bindings/mpiio/shim/pnetcdf.c calls MPI_File_open on MPI_COMM_SELF from whichever thread calls `stat`.

**Fix.** Only the package's own question is answered, and only on a thread of the rank that may call MPI.

**Test.** `stored/os_path_exists_in_threads_aborts_the_job`.
