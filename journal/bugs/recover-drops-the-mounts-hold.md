# `sheaf recover` drops the mount's hold

**Shows.** After `sheaf recover`, a file that is open through `sheaf mount` gives `EIO` if its checkpoint had expired.

**Found by.** A tester.

**Cause.** Holds are not copied to the servers, and only a kept checkpoint can be held again.

**Open.** No fix has been tried, for lack of time.

**Test.** `servers/recovery_takes_an_open_file_from_the_mount`, expected to fail.
