# Without its pid files, `sheaf down` stops nothing and reports success

**Showed.** It said "Stopped 0 processes" and exited with 0, while all answered at their addresses. A backup or a restore that follows then works on running servers.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 149 and 151.

**Cause.** `LocalCluster::down` (crates/local/src/cluster.rs:113) goes by `run/*.pid` alone, and does not look at the ports or the folders' locks.

**Fix.** `sheaf down` also ends each process that works in the folder and writes to a role's log there.

**Test.** `servers/down_reports_success_while_the_cluster_runs`.
