# Short outages of a folder passed for one long one

**Showed.** A join, or a save that waited for its turn, got `SHEAF_UNAVAILABLE` although no outage had lasted 20 s.

**Found by.** The simulator.

**Cause.** A joining node probed the folder only every few seconds, and missed the breaks. A lease that had been renewed between two outages did not end the first.

**Fix.** After a failure the node probes twice a second, and a renewal ends an outage.

**Test.** The scenario `short-outages`. The renewal has no test of its own.

**Cost.** More calls on a folder that is failing.
