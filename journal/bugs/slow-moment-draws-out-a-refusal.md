# A slow moment at the coordinator drew out a refusal

**Showed.** In seed 21672 of `jobs`, there was no quorum, and each try at opening a save took 8 s to fail. The coordinator's node was slow for 7.6 s, just before the limit.
The save was refused after 70 s, where 60 and those 7.6 are allowed. Without the slow moment such a save took 38 s.

**Found by.** The simulator.

**Cause.** By the replay and by reading: the slow try counts as an outage of the catalog. Earlier failures count again only once the catalog has been back for half the limit
(`RetryLimit::is_reached`), and the last try must begin after that. With tries of 8 s, that made three more.

**Fix.** A try of 4 to 16 s that began after the outage is judged at its end, as its length already was. That spares one try.

**Test.** That seed, which is the same run up to the refusal, and now passes; `slow_tries_after_a_slow_moment_of_the_catalog_end_in_time`.

**Cost.** A call that has failed for 24 s, besides an outage of the catalog, may get one try fewer.
