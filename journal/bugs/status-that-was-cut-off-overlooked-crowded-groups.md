# A status that was cut off overlooked crowded groups

**Showed.** Six servers were put into three racks after a save, and had no room for the repair. `sheaf status` lost its links after the servers had confirmed their parts. It gave `degraded_bytes` 0,
although the loss of one rack would have destroyed the file.

**Found by.** A tester, who read the search for crowded groups.

**Cause.** The search took a manifest or an index that it could not read for an empty one. Repair makes the same search, and so forgot the file until its next full check.

**Fix.** What cannot be read there counts as degraded, as it does in the rest of the count.

**Cost.** Such a status can count a file that is whole.

**Test.** `testing/regressions/servers/status_that_is_cut_off_overlooks_crowded_groups.py`
