# A server that keeps crashing is never rebuilt

**Showed.** A server was up for 0.5 s and down for 2 s, again and again. Nothing was rebuilt in 100 s.

**Found by.** A tester, which was a language model.

**Cause.** Each sight of the server ended its 30 s of grace.

**Fix.** Only half. Outages add up, and four seconds of service make up for one (`crates/coordinator/src/maintenance/outages.rs`).
So the repair begins. But it mostly finds the server back, and mends nothing. It must move such a server's parts even while that answers.

**Test.** `servers/server_that_keeps_crashing_is_never_rebuilt`, which is still expected to fail, and the test in that file.

**Cost.** A server that is away twice for 20 s within a minute is rebuilt.
