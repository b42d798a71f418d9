# HDF5 could not recreate a file whose newest checkpoint had lost its description

**Showed.** `H5Fcreate` failed, until someone removed the file or went back.

**Found by.** The fix of [its twin](lost-description-blocks-a-rewrite.md), which left it.

**Cause.** HDF5 asks for the size before it truncates, and the size is lost with the description.

**Fix.** HDF5 uses the answer only to see whether there is anything to truncate. So in an open that may create the file, a call from `libhdf5` is told one byte.
Any read of that byte fails, and every other caller still gets an error.

**Test.** `stored/hdf5_cannot_recreate_a_file_without_its_description`.

**Cost.** One `dladdr` for each `MPI_File_get_size` in such an open.

**A static HDF5** was not recognised. A tester of the known bugs showed that it failed on one rank, and hung on two. It is now known by `H5F_open` on the stack.
In a stripped program, an open that may be its create gets that answer until its first write. The test is `stored/static_hdf5_cannot_recreate_a_file_without_its_description`.
