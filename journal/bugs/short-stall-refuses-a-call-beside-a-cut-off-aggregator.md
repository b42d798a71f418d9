# A short stall refuses a call beside an aggregator that is cut off

**Showed.** In seed 183 of `crawling`, one of two aggregators reached no server, and failed a task every 6 s for the four minutes of a read. Two slow disks then counted as hung at once, for a few seconds.
The other aggregator's task failed, and the call was refused 5 s later, when both disks were back.

**Found by.** The simulator, after other fixes had turned its seeds into new runs.

**Cause.** From the log only: the failures of the aggregator that was cut off seem to have used up the time that the call had for trying again. Nothing is lost.

**Fix.** An aggregator's repeated failures [add no time](../refusal-clock.md) while another may succeed.

**Test.** The scenario `short-stall`, and `LostAggregators` in `testing/model/tests/refusing.rs`.
