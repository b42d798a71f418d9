# A restored catalog permitted a fenced write

**Showed.** In seed 1998 of `partition` at 47286a63, a server was cut off while an epoch was fenced and its save committed. The catalog then went back to before the fence,
just as the cut ended. A write that the cut had held up reached the disk 4.6 s after its fence. No reader could see it, since no checkpoint names that epoch's objects.

**Found by.** The simulator.

**Cause.** A server took permission to write from any catalog that was not yet marked as outdated. A fence is logged, so a verification notices its loss, but the permission did not wait for one.

**Fix.** Only a verified catalog's word that an attempt is open counts (`Ledger::verified_fences`).

**Test.** `a_catalog_that_has_lost_a_fence_permits_no_write` in `crates/server/tests/server/fences.rs`.

**Cost.** After a restart of the catalog, writes wait until it is verified, which usually takes up to 2 s. After 4 s they are refused, and their tasks are tried again.
An [independent write](independent-write-fails-while-the-catalog-is-away.md) through MPI-IO fails if there is no quorum to verify it for 35 s.

## What remains

Whoever fences does not wait for the servers' copies, which are made within a second. A catalog that goes back sooner, or while most servers cannot reach it, passes its verification.
If its backup has the attempt open, a server that was not told of the fence takes the write. No fix has been tried, for these reasons:

- A server that was not told has no trace of the fence, and nor has the catalog. So the server cannot refuse that write unless it refuses those of every attempt that is open when the catalog restarts, which breaks promise 24.
- The fence could wait for a quorum of copies (`Copies::Durable` in `Ledger::try_renew`). A revoked task goes to another aggregator only once it is fenced, so without a quorum the task would then stand still.
  With a limit on that wait, the case in which most servers cannot reach the catalog remains.

The write that is taken goes to an object of the revoked epoch, which no checkpoint names, and which is reclaimed.
`a_fence_outlasts_a_catalog_that_goes_back_at_once` shows this, and is expected to fail.
