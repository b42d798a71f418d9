# A new `sheaf up` reports success while an earlier build's processes run

**Showed.** It said "the rest were running. To use the cluster", and exited with 0. It warned only that they do not answer, and every command failed.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 149, 151 and 181.

**Cause.** `wait_or_restart` (crates/local/src/start.rs:234) takes a process that refuses the protocol for a paused one.

**Fix.** A running process that refuses the protocol fails `sheaf up`, which names `sheaf down`.

**Test.** `servers/up_beside_an_earlier_build_reports_success`.
