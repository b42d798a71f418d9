# The mount missed a directory below one that cannot be listed

**Showed.** With `c` at mode 0111, `c/run/sea` gave `ENOENT`, although `sheaf export` read it.

**Found by.** A tester of the fix for closed directories under the mount.

**Cause.** `may_hide_files` looked for something closed only at or below `c/run`.

**Fix.** A checkpoint below that counts too.

**Test.** `interfaces/mount_misses_a_directory_below_one_that_cannot_be_listed`.

**Cost.** None.
