# The mount misses a directory below one that cannot be listed (open)

**Showed.** With `c` at mode 0111, `c/run/sea` gave `ENOENT`, although `sheaf export` read it.

**Found by.** A tester of the fix for closed directories under the mount.

**Cause.** `may_hide_files` looks for something closed only at or below `c/run`.

**Fix.** None yet, for lack of time. A directory of checkpoints below that should count too.

**Test.** `interfaces/mount_misses_a_directory_below_one_that_cannot_be_listed`, which is expected to fail.

**Cost.** None.
