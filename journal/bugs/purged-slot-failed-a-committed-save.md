# After a purge of the slots, a committed save was told that it had failed

**Showed.** The slots in `.sheaf/runs` were deleted, and rank 0 died just after the commit. The others got `SHEAF_PEER_LOST`, or differing outcomes, yet a restart read that checkpoint.

**Found by.** A tester who purged at each step of a save.

**Cause.** A free slot was taken to show that no save had been announced.

**Fix.** Whoever has entered a save, and finds a loss in its slot or no directory of the run, aborts that save in its file's `.work` and looks for its commit (`store/folder/unannounced.rs`).
Finding the file by the hints in `.sheaf` lost: the same purge takes those.

**Test.** `folder/purged_slot_makes_a_committed_save_fail`.

**Cost.** A node that loses its run in a save that was not announced lists `.work` and the newest checkpoint.

**Left.** After such a purge, a rank that wakes only once another job has saved the file again no longer finds the commit.
