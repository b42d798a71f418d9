# A file forgot a `SHEAF_KEEP` that was not above the cluster's number

**Showed.** The cluster kept 5, and a job saved an existing file with `SHEAF_KEEP=5`. After `sheaf keep 2`, the next save dropped three checkpoints too many.

**Found by.** A tester of the operator's tools.

**Cause.** The setting was recorded only if it raised the number.

**Fix.** The record keeps it as a lower bound. Making it the file's own number would instead ignore a later `sheaf keep 10`.

**Test.** `servers/sheaf_keep_within_the_clusters_number_is_forgotten`.

**Cost.** One more field in such a file's record.
