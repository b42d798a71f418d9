# Saves deleted an earlier build's archive that `ls` called pinned

**Showed.** Four archived checkpoints of 5ba9d2ef expired after `SHEAF_KEEP` was raised, or after others had been pinned or removed.

**Found by.** A tester, which was a language model.

**Cause.** Their descriptions do not say where they were committed. They counted as pinned while the file had more than it keeps, and that count was taken anew each time.

**Fix.** They always count as pinned. [The options that lost](../deleting.md#pins-of-earlier-builds) are in the design's entry.

**Test.** `folder/larger_keep_lets_an_earlier_builds_archive_expire`, `folder/earlier_build_and_pins`.

**Cost.** A run that was begun by a build from before pins keeps that build's last checkpoints, until `sheaf unpin`.
