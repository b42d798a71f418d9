# `sheaf top` and the metric miss an open file's lost redundancy

**Showed.** A disk was replaced while a job had unsynced writes in an open file. `sheaf status` said that redundancy was unknown. `sheaf top` and `sheaf_degraded_bytes` said 0.

**Found by.** A tester, which was a language model.

**Cause.** Only `sheaf status` asked whether a file had been open while a server was lost.

**Fix.** Maintenance asks the same function in each round. `sheaf top` then says "unknown", and the metric is absent, which the guide's alert covers.

**Test.** `stored/top_and_the_metric_miss_an_open_files_lost_redundancy`.

**Cost.** None.
