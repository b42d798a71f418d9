# The directories above a checkpoint were not synced

**Showed.** A batch script made the store, or copied a checkpoint into it, and a save then succeeded with no sync of the names that lead there. By POSIX a power cut could take them.

**Cause.** Sheaf synced only the directories that it had made itself.

**Fix.** A run's first save of a file syncs every directory above `FILE.sheaf` on that file system, as far as its user may open them.

**Test.** `folder/way_to_a_checkpoint_is_not_synced`, which looks for the syncs among the calls.

**Cost.** One sync for each level of the path, once for each file and run. Not measured.

**Found by.** A review of the fix of [a commit that was lost without a journal](commit-lost-without-a-journal.md).
