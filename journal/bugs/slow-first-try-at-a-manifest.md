# The first try at a manifest did not count

**Showed.** In seed 210282 of `jobs`, one of three servers was dark and another could not read. A read was refused after 61.8 s.

**Found by.** The simulator.

**Cause.** Several disks had stalled, so the first try at the manifest waited 28 s for the hung one. Only then did the 24 s begin.
The coordinator watched for too few servers while tasks ran, but not while it read a manifest.

**Fix.** It watches then too.

**Test.** The scenario `slow-first-try`, of which 8 seeds in 100 failed, and now none in 1,000.

**Cost.** A timer for each read of a manifest. Not measured.
