# Survivors waited for a quorum although nothing had been committed

**Found by.** The outside review.

**Showed.** Most servers were down or hung, and a rank died in a read or a failing save. In three cases the others had no outcome in 75 s, and in the last they never had one.

**Cause and fix.**

| case | cause | fix |
| --- | --- | --- |
| the catalog restarts during the call | the roll was called once an incarnation, so no rank could rule out a proposal | it is called in every call. A rank that has not answered it knows that the call has failed. The notices are deleted |
| the disks' syncs hang | the look for a quorum needed no sync, so it passed, and the outcome then waited for copies | the look logs a change. Every outcome that saves nothing waits 4 s for its copies, and is then given by a warning |
| a rank is paused, rank 0 dies and the catalog restarts | the other ranks were warned for as long as the pause lasted | nobody is warned until all have answered the plain roll call |

**What is left.** Each of the last two keeps a window of one round trip: the quorum goes between the look and the copy, or rank 0 and the catalog stop between the warning and the record.
Both have [since been narrowed](../last-steps.md). The second has no script, since nothing outside a process can hold it open, but `nor_if_it_has_restarted_since_a_warning` shows it.
A rank there cannot tell a restart from a loss of the outcome that others have taken, so it waits, as promise 2 says. Warning in every call would close the first window and widen the second.
A time limit would be a guess, which the simulator's `lost-changes` shows to be wrong.

**Why the first wait cannot be ended.** A survivor finds a failure in the catalog that has no copies. If it returns that failure, the catalog may restart and lose it, and another survivor
then gets `SHEAF_PEER_LOST` once a quorum is back. If it replaces the failure with `SHEAF_PEER_LOST`, a rank that the coordinator told before it died has another status.
A mark that says "told" is lost in the same restart. Either way two ranks differ, so the wait stays.

**Test.** `outages/catalog_restarts_in_hopeless_read`, `outages/rank_dies_as_quorum_goes`, `outages/warned_rank_waits_for_ever`; the tests in `core/tree/roll_call.rs`; `RestartInSave` in the simulator's `unverified`.

**Cost.** On servers each call takes one more round of the tree and one more read of the catalog, and a join, a read or a failure one more logged change. Not measured. A rank that dies after handing over
its bytes and before the roll call now fails the save, and one that pauses there delays it. The roll call has lost a field (protocol 16).
