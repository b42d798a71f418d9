# A power cut as the catalog's file grew left it unusable

**Showed.** The embedded catalog lost power within a commit that had made its file longer. It then refused to start, because "the file has been cut short", and all calls waited for `sheaf recover`.
No checkpoint was lost, since the servers have copies of the catalog.

**Found by.** Reading the code.

**Cause.** redb sets the new length, writes a header that names it, and syncs once. The header is written in place, so it can reach the disk while the length has not.

**Fix.** `PreallocatedFile` syncs after it has made the file longer. It also syncs when it opens the file, whose last process may have been killed between those two steps.

**Test.** `servers/power_cut_as_the_catalog_grows_ruins_it`. It plays the disk with a preloaded library. No real disk was cut.

**Cost.** One more sync at each start, and each time that the file doubles.
