# A job in a full folder removed another file's restored checkpoint

**Showed.** A user brought an expired checkpoint back. A job that saved another file found the folder full, and removed it.

**Cause.** [Catching up on missed expiries](missed-expiry-fills-the-folder.md) took any surplus ancestor of the newest for one that a commit had missed. It also let the job's own `SHEAF_KEEP` stand in for another file's lost description.

**Fix.** Checkpoints expire oldest first, so one that lies below a gap, or whose directory is younger than the newest's, has been put back. It stays until that file's next save, and so do all below it.

**Test.** `folder/full_folder_takes_a_restored_checkpoint`.

**Cost.** A few more looks in a full folder. In a copy of a folder, a surplus checkpoint may stay until its file's next save.

**Then.** The checkpoints that expired last, if they were moved back and not copied, still looked like ones whose expiry was missed, and a developer saw three go. A move changes a directory's time of change,
so one that was changed after the newest was written now counts as put back too (`folder/full_folder_takes_checkpoints_that_were_moved_back`).

A tester found that `chmod -R` then passed for a move, so that after a missed expiry a tight folder refused saves for good (`folder/missed_expiry_and_chmod_fill_the_quota_for_good`).
It now counts as a move only if the description has not been changed as well.

But a move and a `chmod -R` leave the same times as the latter alone (`folder/full_folder_takes_moved_checkpoints_after_a_chmod`). Moved checkpoints leave no gap only if the newest's commit found fewer than it keeps.
Such a commit now marks its directory with the lowest number that was there, and all below that count as put back. It costs that save one call, and needs extended attributes. Other saves write nothing more.

**Found by.** A review of the fix.
