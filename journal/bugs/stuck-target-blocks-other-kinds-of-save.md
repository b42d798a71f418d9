# A stuck target blocks a partial save, MPI-IO, and files that are striped over it

**Showed.** None of the three had ended after 90 s. Each succeeded once the target woke.

**Found by.** These are limits of [the way round a stuck target](../stuck-targets.md).

**Cause.** A partial save reads what it inherits. A late file of a draft is not written again. Where every file has a stripe on the target, each new one sticks too. None of these waits ends in a refusal.

**Fix.** None yet.

**Test.** `folder/stuck_target_blocks_other_kinds_of_save`, which is expected to fail. It waits 25 s. For a fix that refuses later, raise its `PATIENCE`.
