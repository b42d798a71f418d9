# A restored catalog permitted a fenced write

**Showed.** In seed 1998 of `partition` at 47286a63, a server was cut off while an epoch was fenced and its save committed. The catalog then went back to before the fence,
just as the cut ended. A write that the cut had held up reached the disk 4.6 s after its fence. No reader could see it, since no checkpoint names that epoch's objects.

**Found by.** The simulator.

**Cause.** A server took permission to write from any catalog that was not yet marked as outdated. A fence is logged, so a verification notices its loss, but the permission did not wait for one.

**Fix.** Only a verified catalog's word that an attempt is open counts (`Ledger::verified_fences`).

**Test.** `a_catalog_that_has_lost_a_fence_permits_no_write` in `crates/server/tests/server/fences.rs`.

**Cost.** After a restart of the catalog, writes wait until it is verified, which usually takes up to 2 s. After 4 s they are refused, and their tasks are tried again.
An [independent write](independent-write-fails-while-the-catalog-is-away.md) through MPI-IO fails if there is no quorum to verify it for 35 s.

## A fence that no server had copied

Whoever fences does not wait for the servers' copies. A catalog that went back before they were made passed its verification, and a server that had not been told took the write.

Only the process that opened the attempt still knows of such a fence. So each of its renewals now restates all its fences, and a catalog that has started anew permits no write of an attempt
until it has had such a renewal (`ledger/own_attempts.rs`). Waiting for a quorum of copies in each fence was rejected: without a quorum, the revoked task would stand still.

**Test.** `a_fence_outlasts_a_catalog_that_goes_back_at_once`.

**Cost.** After a restart of the catalog, writes also wait for their coordinator's next renewal, which is due within 4 s. If the coordinator is paused or cut off from the catalog just then, they wait for it.
An independent write through MPI-IO fails if that lasts for 35 s.
