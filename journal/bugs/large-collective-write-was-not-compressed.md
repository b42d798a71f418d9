# A large collective write was not compressed

**Showed.** With `SHEAF_COMPRESS=on`, one `MPI_File_write_all` of 138 MB took 138 MB if each rank had 131,072 rows, and 0.46 MB with one row fewer.

**Found by.** A tester of the public promises.

**Cause.** The ranks exchanged such a write among themselves, and stored its windows as independent writes, which have no encoder.

**Fix.** If any rank has `on`, a large collective write goes through the aggregators (`file/src/draft.rs`). Rank 0's setting then decides, as ever.

**Test.** `stored/large_collective_write_is_not_compressed`.

**Cost.** One more reduction in each write that suits the exchange. With `on`, such a write loses the exchange's speed.
