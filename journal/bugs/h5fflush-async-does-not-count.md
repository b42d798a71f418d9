# A save that `H5Fflush_async` has flushed is dropped

**Showed.** A job wrote a whole save, called `H5Fflush_async` with `H5ES_NONE`, left the close to `MPI_Finalize`, and exited with 0.
The layer set the save aside as unfinished, and the restart read the one before. It was committed until only a library's call for a flush came to count.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `is_librarys_own_sync` in `bindings/mpiio/shim/library_syncs.c` looks only for `H5Fflush` on the stack. `H5Fflush_async`, of HDF5 1.14, does not go through it.

**Fix.** `H5Fflush_async` counts as a flush too.

**Test.** `stored/save_flushed_by_h5fflush_async_is_dropped`.

**Cost.** One more name in a walk of the stack.
