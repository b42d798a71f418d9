# Rank 0 added up two outages of the catalog in a join

**Showed.** The catalog was away for 16 s and for 14 s, with 1.5 s between. Rank 0's join got `SHEAF_UNAVAILABLE`, and the other nodes got `SHEAF_PEER_LOST` much later.

**Found by.** The simulator, on fresh seeds at 58ee616e: `regrid` 7500504.

**Cause.** Rank 0 records the run, which waits a while for a silent server. That wait outlasted the break, so rank 0 saw one outage. The others only read, and saw two.

**Fix.** Rank 0 also reads as the others do, and tries on after a break. To go by the reads alone would keep it waiting for ten minutes at a catalog that takes no changes.

**Test.** The case `TwoOutages` of the scenario `bearable`.

**Cost.** Two reads a second, while recording a run takes over half a second.
