# The layer hides a library's printf

**Showed.** A model linked a library whose `printf` keeps a log. With the layer, the lines went to standard output instead.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** `PRINT` in `bindings/mpiio/shim/pnetcdf.c` calls `__vprintf_chk`, and so skips the next `printf`.

**Fix.** None yet.

**Test.** `paths/layer_hides_a_librarys_printf`.
