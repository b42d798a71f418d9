# Groups with several stripes in one failure domain passed for whole

**Showed.** Six servers were put into three racks after a save. `degraded_bytes` was 0 and `sheaf verify` passed. One rack was lost, and the read gave `SHEAF_CORRUPT`.

**Found by.** The outside review.

**Cause.** Only a writer looked at failure domains.

**Fix.** A part with a stripe that shares a domain with an earlier one of its group counts as lacking (`coordinator/src/crowding.rs`). So status and verify show it, maintenance rebuilds it, and so does a save that inherits it.

**Test.** `servers/new_racks_leave_old_groups_crowded`.

**Cost.** Nothing if no servers share a domain. Otherwise `sheaf status`, maintenance and a partial save also read the indexes of the segments that they check. Not measured.

**Found later, by a review of the fix.** A save looked only at segments that it had inherited by name. If a server was down too, its first round rebuilt them under new names, with their other groups as crowded
as before. The save succeeded, and the loss of one rack destroyed it. A segment now counts if any of its parts is inherited: `servers/save_beside_a_dead_server_inherits_crowded_groups`.
