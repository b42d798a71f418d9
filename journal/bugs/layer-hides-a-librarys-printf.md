# The layer hides a library's printf

**Showed.** A model linked a library whose `printf` keeps a log. With the layer, the lines went to standard output instead.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** The layer's `printf` called `__vprintf_chk`, and so skipped the next `printf`.

**Fix.** On x86-64 and aarch64, `printf` and `__printf_chk` are a few instructions in `bindings/mpiio/shim/printf.c` that look at the format, and jump to the next function with every argument in place.
Other processors keep the old way. The layer needs the format, since nothing else shows that a stripped static PnetCDF [drops a write](static-pnetcdf-committed-without-a-pending-write.md).

**Test.** `paths/layer_hides_a_librarys_printf`.
