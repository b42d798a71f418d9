# Real disks that returned one at a time yielded to old ones

**Showed.** All servers and the catalog were started from old disks. The real disks were then put back in turn, and each set its saves aside. `sheaf recover` found nothing lacking, and a restart got an old checkpoint.

**Found by.** A tester of the fix for [old hosts that voted the real ones in](old-hosts-voted-the-real-ones-into-an-old-catalog.md).

**Cause.** Only a quorum could dispute a later generation. One server could not tell a confirmed save from a change that never had a quorum.

**Fix.** A server's copy now says how far the catalog knew its log to be durable. If a catalog lacks that change, and has not been recovered since, that one server marks it as outdated.

**What remains.** A copy learns that a change is durable with the next change, or within about two seconds. If all servers stop sooner after the only save that the old disks lack, an earlier change of its job usually
shows the loss. If the cluster was recovered between the two sets of disks, nothing says which recovery was the later, and the real disks still yield. They delete nothing.

**Test.** `servers/real_disks_yield_to_old_ones_in_turn`. `servers/real_disks_yield_to_ones_from_before_a_recovery` has the recovery in between, and is expected to fail.
In it one old server starts late, so that the old disks begin a later generation than the recovery's.

**Cost.** One more field in a copy's records. A backup that is put back with its catalog, on all servers but one, now needs the `sheaf recover` that the guide asks for.
