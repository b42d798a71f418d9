# A purge just after a recovery took an open file from the mount

**Showed.** A mount held an expired checkpoint. After `sheaf recover` and `sheaf purge --yes`, which listed nothing as lost, the open file gave `EIO`.

**Found by.** A tester of the operator's commands.

**Cause.** A recovery ends every hold. The mount takes a new one at its next renewal, and the purge reclaimed before that.

**Fix.** The holder's run outlasts the recovery, and the mount now ends it only once it has the new hold. A purge waits for such runs to end, for one lease at most.

**Test.** `servers/purge_after_a_recovery_takes_an_open_file_from_the_mount`.

**Cost.** A purge waits up to 4 s beside a mount. If a holder died around the recovery, each purge of anything waits 30 s until that run is forgotten.
