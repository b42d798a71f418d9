# A file that was open in a mount missed a repair

**Showed.** A server was replaced, and an open checkpoint was fully repaired. It then expired, one more server was lost, and reads gave `EIO`.

**Found by.** A tester of the operator's commands.

**Cause.** The hold moved to the repaired checkpoint only after a read had failed. At the expiry the repair was reclaimed, and the degraded checkpoint stayed.

**Fix.** An open checkpoint looks for a repair as often as it renews its lease, and moves its hold if this host's cluster file has all the servers.
A checkpoint that expires within those few seconds of its repair stays as it was held, like one that expires just before it.
`refresh_hold` gives what is held if the checkpoint has expired, so a lost answer cannot leave a reader with a root that nothing holds.

**Test.** `servers/mounts_hold_misses_a_repair`.

**Cost.** One more read of the catalog for each renewal of an open file's lease, on servers only.
