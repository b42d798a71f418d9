# HDF5 could not recreate a file whose newest checkpoint had lost its description

**Showed.** `H5Fcreate` failed, until someone removed the file or went back.

**Found by.** The fix of [its twin](lost-description-blocks-a-rewrite.md), which left it.

**Cause.** HDF5 asks for the size before it truncates, and the size is lost with the description.

**Fix.** HDF5 uses the answer only to see whether there is anything to truncate. So in an open that may create the file, a call from `libhdf5` is told one byte.
Any read of that byte fails, and every other caller still gets an error.

**Test.** `stored/hdf5_cannot_recreate_a_file_without_its_description`.

**Cost.** One `dladdr` for each `MPI_File_get_size` in such an open. An HDF5 that is linked statically is not recognised, and fails as before.
