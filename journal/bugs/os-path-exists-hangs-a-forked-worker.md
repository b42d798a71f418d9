# Os path exists hangs a forked worker

**Showed.** Once netCDF4 is imported and the rank has saved, os.path.exists of a missing name that SHEAF_FILES matches hangs a multiprocessing worker. That
breaks promise 138.

**Found by.** A tester of the fixes. One of those brought it in.

**Cause.** `may_python_append` in bindings/mpiio/shim/netcdf.c holds in a forked child, which then opens the file through a library whose threads it lacks.

**Fix.** Only the package's own question is answered, and only on a thread of the rank that may call MPI.

**Test.** `stored/os_path_exists_hangs_a_forked_worker`.
