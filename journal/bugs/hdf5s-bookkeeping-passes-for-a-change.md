# A flushed HDF5 file with pages was not committed at the program's end

**Showed.** `H5Dwrite`, `H5Fflush`, `MPI_Finalize` and status 0 left the save before, if the file had pages or a lasting record of its free space.

**Found by.** A tester of the connectors.

**Cause.** Of what HDF5 writes in its own close, only the superblock was excused. With those settings it also rewrites the superblock's extension, and writes its lists of free space.

**Fix.** `shim/hdf5_bookkeeping.c` knows all three by their bytes, also within a collective write of metadata. The lists have signatures. The extension is an object header
whose kinds of messages no other has.

To ask HDF5 whether the file is dirty lost: no public call says so, and a stripped program has no symbols. To excuse whatever follows the close's first flush lost too,
since the lists are written within that, among the program's own unflushed changes.

**Test.** `stored/flushed_hdf5_file_with_pages_is_not_committed`, `stored/only_hdf5s_bookkeeping_is_excused_at_its_close`.

**Cost.** None before the program begins to end.
