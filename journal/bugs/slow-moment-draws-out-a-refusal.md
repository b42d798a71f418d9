# A slow moment at the coordinator draws out a refusal (open)

**Showed.** In seed 21672 of `jobs`, there was no quorum, and each try at opening a save took 8 s to fail. The coordinator's node was slow for 7.6 s, just before the limit.
The save was refused after 70 s, where 60 and those 7.6 are allowed. Without the slow moment such a save took 38 s.

**Found by.** The simulator.

**Cause.** By the replay and by reading: the slow try counts as an outage of the catalog. Earlier failures count again only once the catalog has been back for half the limit
(`RetryLimit::is_reached`), and the last try must begin after that. With tries of 8 s, that made three more.

**Fix.** None yet, for lack of time.

**Test.** That seed, which is expected to fail, in `testing/sim/tests/common/mod.rs`.

**Cost.** None.
