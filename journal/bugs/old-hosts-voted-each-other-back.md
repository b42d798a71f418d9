# Replaced hosts voted each other their numbers back

**Showed.** All five servers had moved. Four old hosts booted, repaired the fifth among themselves and committed that: up to 6 of 8 files could no longer be read. Copies in a
second cluster that kept the real catalog's address did the same. Old hosts also put back the old list of failure domains.

**Found by.** A tester of the operator's tools.

**Cause.** A claimant asked the voters in its own cluster file, and counted them by number. So did the change of the list. Maintenance went by number alone.

**Fix.** The catalog records which process has each number, and a replaced one has no vote. A claimant also asks at the catalog's addresses, where a real server outranks its copy.
If no server in service is in favour, the record of the maintenance owner must have stopped changing. Only holders do maintenance or change the list, and `sheaf recover` counts no replaced host.
[The design](../one-server-for-each-number.md#an-address-is-no-identity) has the options that lost.

**Test.** `servers/old_hosts_that_return_together_destroy_checkpoints`, `servers/second_cluster_with_the_real_catalog_destroys_checkpoints`,
`servers/old_hosts_take_over_while_the_real_ones_are_down`, and `crates/core/src/numbers/tests.rs`.

**Cost.** Each start of a server makes one swap, and rewrites its copy of the catalog at once and not at the first change. A server with an empty or old disk needs a vote.
If all servers are moved or restored beside the same catalog, they wait 5 s. The head has 18 bytes more for each server.
