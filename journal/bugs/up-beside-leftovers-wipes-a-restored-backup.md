# `sheaf up` just after a restore wipes the backup

**Shows.** If you put a backup in place of a running cluster's folders and run `sheaf up` within a second, the whole backup can be deleted. Stop the cluster first.

**Found by.** A tester.

**Cause.** `up` ends a leftover process only if its folder is missing or empty. So restored servers follow the leftover catalog, with leftover servers as witnesses.

**Open.** No fix has been tried, for lack of time.

**Test.** `servers/up_just_after_a_restore_wipes_the_backup`, expected to fail.
