# `sheaf down` on a copy killed the original

**Showed.** After `cp -a` of a running cluster's folder, `sheaf down` on the copy killed all the original's processes.

**Found by.** The outside review.

**Cause.** The copy has the same pid files.

**Fix.** A pid file counts only if its process works in that very folder, or in one that has been removed.

**Test.** `interfaces/down_on_a_copy_stops_the_original`.

**Cost.** None.
