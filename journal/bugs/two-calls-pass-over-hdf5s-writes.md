# A nonblocking read and a lone resize passed over HDF5's writes

**Showed.** `MPI_File_iread_at_all` on the handle of an HDF5 reader gave old bytes. One rank's `MPI_File_set_size` left what another had written with HDF5 beyond the new end.

**Found by.** A tester of the connectors.

**Cause.** The thread of nonblocking calls lacked the step by which a blocking read follows HDF5's writers. A resize took no claim, so nothing recalled the other rank's bytes.

**Fix.** Every access, on either thread, begins with `OtherOpens::catch_up`. A resize by one rank claims all from the new end on.

**Test.** `stored/nonblocking_read_of_an_hdf5_reader_is_stale`, `stored/resize_by_one_rank_leaves_anothers_hdf5_write`.

**Cost.** One more round through rank 0 for a nonblocking collective read on a read-only handle.
