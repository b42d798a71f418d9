# Beside a dead aggregator, one reset connection failed a save

**Showed.** One aggregator of two was dead. The other had worked at a slow job's tasks for 32 s, when its connection to a rank was reset once. The save got `SHEAF_UNAVAILABLE` at once.

**Found by.** A tester.

**Cause.** The dead aggregator's failures had run the attempt's clock past its limit, so the live one's first failure was its last.

**Fix.** At the first failure of an aggregator that is alive, those of dead ones count for one try at most. That leaves 8 s, and happens once between two tasks that are done.

**Test.** `outages/one_reset_beside_a_dead_aggregator_fails_the_save`; `a_dead_aggregator_leaves_a_live_one_time_for_more_tries`.

**Cost.** Such a call is refused 8 s and one try later, if the live aggregator goes on failing.
