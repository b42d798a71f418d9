# A shrunk record gave a call two outcomes

**Showed.** The catalog had given up an idle job's last read for room. A rank died in the next call, and rank 0 logged that `a call has one outcome` did not hold. All ranks still got `SHEAF_PEER_LOST`.

**Found by.** A tester. The fix for [forgotten jobs](live-job-forgotten-for-room.md) had caused it.

**Cause.** The shrunk record has an error in the place of the read's success. A leader that gave up the run spread that error to leaders that knew of the success.

**Fix.** A leader that recalls the success puts it back as it gives up the run.

**Test.** `servers/death_after_a_shrunk_record_breaks_an_invariant`.

**Cost.** The record is large again until the run, which is lost by then, is forgotten.
