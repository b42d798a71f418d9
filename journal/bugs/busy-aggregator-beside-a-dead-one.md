# A busy aggregator beside a dead one failed calls

**Showed.** One aggregator of two was dead, and the other crowded. 22 of 200 reads, and one of six slow saves, got `SHEAF_UNAVAILABLE`.

**Found by.** A tester of [the bound on waiting tasks](many-readers-broke-the-aggregators-memory.md), which caused it.

**Cause.** Once the dead one had failed for long enough, a call went on only while another had a running grant. A task that is turned away has none.

**Fix.** An aggregator whose last answer was `Busy` counts as having one, for as long as a rank may be silent. That is no progress, so the attempt's clock runs on.

**Its twin.** `Preempted` had the same hole: a job whose nodes kept stalling lost its grants at the one live aggregator, and the dead one's failures ended the call. It now counts as `Busy` does.

**Test.** `nor_do_they_beside_a_dead_aggregator`, `outages/lost_turn_beside_a_dead_aggregator_fails_the_save`. `servers/busy_aggregator_beside_a_dead_one_fails_reads` held in five runs of five on an overloaded machine.

**Cost.** A call waits for a busy aggregator where it was refused. Not measured.
