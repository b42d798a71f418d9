# An emptied file of a server's copy of the catalog let the older one pass

**Showed.** The catalog was lost, and on every server the newer of the copy's two files was cut to no bytes. `sheaf recover` took the older, and 18 of 36 objects were deleted.

**Found by.** A tester of [the fix for a missing file](lost-copies-passed-for-a-new-cluster.md).

**Cause.** Only a missing file counted as lost. An empty one was grown again, and passed for unused.

**Fix.** An empty file counts as a missing one. One that has bytes but a damaged first record is [another bug](damaged-copy-passed-for-a-torn-one.md).

**Test.** `servers/emptied_file_of_a_copy_lets_the_older_pass`.

**Cost.** A server whose disk has been too full ever to grow that file takes its copy for lost, which deletes nothing.
