# A full disk fails a save that is left to MPI, and needs no room

**Showed.** A job overwrote a file for which there was no room twice, and the disk filled after its open. Its writes and its close failed with `MPI_ERR_NO_SPACE`.
The file was untouched, but the restart was refused. With separate opens, a whole save's closes failed in the same way. Both worked before such a file had a guard.

**Promise.** A save that is left to MPI fits wherever it would without Sheaf.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** `Guard::announce` and `Guard::leave` in `crates/paths/src/guard.rs` fail if the ledger cannot be saved, which takes a new block each time. The mark has been made by then.

**Fix.** The ledger is removed if it cannot be saved, or a write needs its block. A close that does not find itself there decides alone.

**Cost.** On a full disk, the first of overlapping closes retires the mark.

**Test.** `paths/full_disk_fails_a_save_that_is_left_to_mpi`.
