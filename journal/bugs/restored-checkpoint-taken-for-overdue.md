# A job in a full folder removed another file's restored checkpoint

**Showed.** A user brought an expired checkpoint back. A job that saved another file found the folder full, and removed it.

**Cause.** [Catching up on missed expiries](missed-expiry-fills-the-folder.md) took any surplus ancestor of the newest for one that a commit had missed. It also let the job's own `SHEAF_KEEP` stand in for another file's lost description.

**Fix.** Checkpoints expire oldest first, so one that lies below a gap, or whose directory is younger than the newest's, has been put back. It stays until that file's next save, and so do all below it.

**Test.** `folder/full_folder_takes_a_restored_checkpoint`.

**Cost.** A few more looks in a full folder. In a copy of a folder, a surplus checkpoint may stay until its file's next save.

**Then.** The checkpoints that expired last, if they were moved back and not copied, still looked like ones whose expiry was missed, and a developer saw three go. A move changes a directory's time of change,
so one that was changed after the newest was written now counts as put back too (`folder/full_folder_takes_checkpoints_that_were_moved_back`). After `chmod -R`, a surplus checkpoint stays until its file's next save.

**Found by.** A review of the fix.
