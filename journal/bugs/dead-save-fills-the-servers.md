# A dead job's save fails the next one for lack of room (open)

**Showed.** The servers had room for `keep` + 1 checkpoints. A job was killed before its commit, and its restart's save got `SHEAF_NO_SPACE` after 12 s. 25 s later it succeeded.

**Found by.** A tester.

**Cause.** The dead attempt stays open until its lease of 30 s has lapsed, and lack of room is final after 12 s.

**Fix.** None yet, for lack of time. A save that finds no room could watch the other open attempts until each has renewed, ended or lapsed, as it does in a folder.

**Test.** `servers/dead_jobs_save_fills_the_disks_for_its_restart`, which is expected to fail.
