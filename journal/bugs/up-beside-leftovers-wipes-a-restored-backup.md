# `sheaf up` just after a restore wipes the backup

**Showed.** A backup was put in place of a running cluster's folders, and `sheaf up` ran within a second. The whole backup was deleted.

**Found by.** A tester.

**Cause.** `up` ended a leftover process only if its folder was missing or empty. So restored servers followed the leftover catalog, with leftover servers as witnesses.

**Fix.** Before it starts anything, `up` also ends each process whose open `lock` or `stamp` is no longer the one in its folder. And a server looks at its folder
before it answers as a witness, so servers that something else starts beside the leftovers set their backup aside.

**Test.** `servers/up_just_after_a_restore_wipes_the_backup`.

**Cost.** `up` lists each process's descriptors in `/proc`. Witnesses get a request of their own (protocol 19), which waits for their disk, so one whose disk hangs is no witness until it works again.
