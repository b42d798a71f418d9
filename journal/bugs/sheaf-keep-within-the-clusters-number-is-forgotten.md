# An existing file on servers forgets a `SHEAF_KEEP` that is not above the cluster's number

**Showed.** In a cluster that keeps 5, a file was saved four times with `SHEAF_KEEP=5`. After `sheaf keep 2`, one save without the variable left two checkpoints. A file whose first save has the variable is spared.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 44 and 167.

**Cause.** `File::settle_keep` (crates/core/src/records.rs:391) records the number only if it is above the present one, also where that is only the cluster's.

**Fix.** None yet.

**Test.** `servers/sheaf_keep_within_the_clusters_number_is_forgotten`.
