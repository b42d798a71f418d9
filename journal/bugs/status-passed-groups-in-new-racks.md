# `sheaf status` showed full redundancy too soon

**Showed.** Six servers were put in three racks, and restarted. `degraded_bytes` was 0 at once and `sheaf verify` passed. One rack was lost, and the checkpoint with it.

**Found by.** A tester of the operator's tools.

**Cause.** Both judged by the catalog's list of servers, which follows their files some seconds later. A script that waits for zero asks just then.

**Fix.** They judge by the caller's own cluster file as well (`rosters_for_judging`). Repair still goes by the catalog's list, so that one wrong file moves nothing.
Calling the count unknown while the lists differ lost: a host with an old file would never get an answer, although its racks may be the same.

**Its twin.** With at most two failure domains for each parity stripe, a reader that has lost one needs the catalog's word that a file's last change is durable.
A repair records that in a second swap, and `degraded_bytes` was 0 between the two. A loss just then left the file `UNAVAILABLE`.
That may be why `a_rack_of_two_goes_on_with_one_server…` failed now and then, which was never shown. The count now has the change recorded before it says zero.

**Test.** `servers/status_passes_groups_that_new_racks_have_just_crowded`, and `a_tiny_cluster_with_full_redundancy_can_lose_a_rack_just_after_a_change` in `testing/e2e/quorum.rs`.

**Cost.** While the two lists differ in their racks, `sheaf status` reads the indexes once for each. In a tiny cluster it may make one swap. Saves and reads are untouched.
