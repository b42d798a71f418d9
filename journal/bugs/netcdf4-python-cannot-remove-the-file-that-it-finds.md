# Netcdf4 python cannot remove the file that it finds

**Showed.** Once netCDF4 is imported, `if os.path.exists(f): os.remove(f)` raises FileNotFoundError for a stored file, so every rerun dies. That breaks promise
138.

**Found by.** A tester of the fixes. One of those brought it in.

**Cause.** `LOOK` in bindings/mpiio/shim/netcdf.c answers every `stat` of the interpreter, not only the one in `Dataset`, and `unlink` does not know the file.

**Fix.** Only the package's own question is answered, and only on a thread of the rank that may call MPI.

**Test.** `stored/netcdf4_python_cannot_remove_the_file_that_it_finds`.
