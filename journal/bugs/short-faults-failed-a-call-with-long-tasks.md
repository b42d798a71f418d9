# Short faults failed or starved a call whose tasks were long

**Showed.** Through separate aggregators, three resets 14 s apart gave a save `SHEAF_UNAVAILABLE`, and so did aggregators that restarted in turn. While one node after
another was paused for 8 s, a restart of 42 s had not ended after 110 s. In the job, the same held for the exchange and for reads by ranges.

**Found by.** A tester, which was a language model.

**Cause.** A task ended at the first failure of any of its links, and began again at its first byte. All the time between two failures counted as failing.

**Fix.** A task that has work to lose waits for its node, and outlives its coordinator's link. One that is lost all the same comes back in instalments.
[long-tasks](../long-tasks.md) has the design.

**Test.** `outages/three_resets_fail_a_long_save_through_separate_aggregators`, `outages/aggregators_that_restart_in_turn_fail_a_long_save`,
`servers/short_pauses_starve_a_restart_through_separate_aggregators`, and the simulator's `long-tasks`.

**Cost.** If only one aggregator is cut off from a node, its running tasks wait up to 22 s unless another is idle. A paused aggregator with long tasks is given up
4 s later. The protocol has changed.
