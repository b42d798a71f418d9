# A converted HDF5 write stayed in a rank's buffer

**Shows.** On a stored file, a collective `H5Dwrite` that converts its type can take effect after a later `H5Dset_extent` or `H5Ldelete`. Shrinking the dataset then loses written cells, and a dataset that is made anew has old bytes, although every call succeeds. Call `MPI_Barrier` after such a write.

**Found by.** A tester.

**Cause.** HDF5 makes that write as independent ones. The layer publishes at the `MPI_Allreduce` that begins a transfer, and not at its end, nor at the program's own.

**Open.** No fix has been tried, for lack of time.

**Test.** `stored/hdf5_deleted_dataset_overwrites_a_new_one`, `stored/hdf5_shrinking_loses_a_collective_write`, expected to fail.
