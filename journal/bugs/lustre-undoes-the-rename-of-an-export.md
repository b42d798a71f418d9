# An export did not notice that Lustre had undone its rename

**Found by.** The work on [Lustre](../lustre.md), by reading.

**Showed.** With a rename undone before the sync, as after an eviction, `sheaf export` succeeded and left no file. This was shown with a preloaded library, and not on Lustre.

**Cause.** Saves and removals looked again after their syncs, and an export did not.

**Fix.** After the sync, `Turn::rename` fails if the file has one of its earlier names again. It does not look at the target, which a later export may rightly have replaced.

**Test.** `folder/lustre_undoes_the_rename_of_an_export`. The simulator still undoes no rename under a running job.

**Cost.** Two lookups for each file that an export writes.
