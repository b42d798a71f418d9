# A catalog that was left running denied a saved file

**Showed.** The cluster had moved, and had a new catalog. A job with the old file was told that a saved file had no checkpoint, so a model would have started from step 0.

**Found by.** A tester who looked for twins of the operator's bugs.

**Cause.** A catalog that had been verified once counted as a quorum for ever, though no server answered.

**Fix.** Nothing is said about a file unless some server answers, and no checkpoint is denied unless a quorum does. A server that cannot reach the catalog counts, since the caller compares its
position. A caller that reaches too few logs an empty change, and goes on if maintenance records that as durable: without this, a job that was short of
descriptors could not start. A quorum for every answer would end reading while most servers are down, which is promised. A verification that lapses would rest on clocks.

**Test.** `servers/forgotten_catalog_denies_a_saved_file`.

**Cost.** With no server up, `sheaf ls` is refused. Without a quorum, a read of what was never saved gets `SHEAF_UNAVAILABLE`.
