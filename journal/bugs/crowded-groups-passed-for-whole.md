# Groups with several stripes in one failure domain passed for whole

**Showed.** Six servers were put into three racks after a save. `degraded_bytes` was 0 and `sheaf verify` passed. One rack was lost, and the read gave `SHEAF_CORRUPT`.

**Cause.** Only a writer looked at failure domains.

**Fix.** A part with a stripe that shares a domain with an earlier one of its group counts as lacking (`coordinator/src/crowding.rs`). So status and verify show it, maintenance rebuilds it, and so does a save that inherits it.

**Test.** `servers/new_racks_leave_old_groups_crowded`.

**Cost.** Nothing if no servers share a domain. Otherwise `sheaf status`, maintenance and a partial save also read the indexes of the segments that they check. Not measured.
