# A restored catalog permitted a fenced write

**Showed.** In seed 1998 of `partition` at 47286a63, a server was cut off while an epoch was fenced and its save committed. The catalog then went back to before the fence,
just as the cut ended. A write that the cut had held up reached the disk 4.6 s after its fence. No reader could see it, since no checkpoint names that epoch's objects.

**Found by.** The simulator.

**Cause.** A server took permission to write from any catalog that was not yet marked as outdated. A fence is logged, so a verification notices its loss, but the permission did not wait for one.

**Fix.** Only a verified catalog's word that an attempt is open counts (`Ledger::verified_fences`).

**Test.** `a_catalog_that_has_lost_a_fence_permits_no_write` in `crates/server/tests/server/fences.rs`.

**Cost.** After a restart of the catalog, writes wait until it is verified, which usually takes up to 2 s. After 4 s they are refused, and their tasks are tried again.
An independent write through MPI-IO [fails](independent-write-fails-while-the-catalog-is-away.md) if there is no quorum to verify it for 35 s.

## What remains

Whoever fences does not wait for the servers' copies, which are made within a second. A catalog that goes back sooner, or while most servers cannot reach it, passes its verification.
If its backup has the attempt open, a server that was not told of the fence takes the write. A fix would have each fence wait for a quorum, which changes the times of every revocation. It has not been tried.
`a_fence_outlasts_a_catalog_that_goes_back_at_once` shows this, and is expected to fail.
