# On ordinary paths, a fault in a close left its handle in the job's record

**Showed.** A close failed in a passing fault. The job's next save committed that close's bytes, all later saves wrote in place, and a crash tore the file.
If the fault came after the commit, the job's later opens or its next close failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** A tester of the clients.

**Cause.** A close tried once to take the job's lock and to store the record, and nothing remembered a failure.

**Fix.** What is left undone becomes a *chore* (`crates/paths/src/chores.rs`). A thread repeats it, and each rank finishes its own before it takes part in an open of that file.
A close that had no lock, or no room for the record, leaves the draft later, and spoils it. One that could not store the record for another reason keeps the lock until it has. So does an open.

**Test.** `paths/fault_in_a_close_leaves_a_ghost_handle`.

**Cost.** Each open has one more collective call. While a fault keeps one process from storing the record, the job's others wait for the lock.

**Still open.** If a close could not reach the file system at all, other processes learn of that only when its thread can again, which it tries twice a second at least.
Until then its handle counts as open, so a close by other ranks commits its bytes too (`paths/failed_close_of_a_cut_off_rank_is_committed_by_another`).
Such a rank has no way to tell them: they are in no call with it, and a commit cannot wait for handles that may stay open for hours.
