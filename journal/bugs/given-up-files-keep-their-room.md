# A save got no room because of its own garbage

**Showed.** One reset of all connections, or one sync of 3 s in a folder, gave `SHEAF_NO_SPACE` on storage of the guide's size.

**Found by.** Testers of the servers and of folders.

**Cause.** What a revoked grant wrote stayed until the store was full. The clean-up then covered only the grants that had been revoked before it began.
What a failed strand wrote was under a live epoch, so nothing removed it.

**Fix.** Whoever gives up a grant or a strand removes its objects at once (`Storage::discard`). A clean-up goes on until it has covered every revoked grant.
A grant that finds no room beside a rival or such garbage does not get the save refused, nor does any before the second clean-up, which waits for dead jobs.
A strand that finds no room fails its task, so that the coordinator makes some.

**Test.** `servers/one_reset_leaves_no_room_for_a_save_in_strands` and `folder/abandoned_strand_takes_the_room_of_its_save`.

**Cost.** A long save to a store that is really too small may fill it once more before it is refused, and up to three times more if other faults go on.

**Not covered.** A file that is held open by a call that never returns keeps its room on most file systems. On servers, a cell that is saved again because its
rebuild failed keeps its first copy until the commit.
