# Saves that cannot see each other's turn both succeed (open)

**Showed.** Two saves over one base both succeed through [nested stores](nested-stores-guessed-at-rights.md). The flat file ends as the older, or the newest checkpoint lacks the other's bytes.

**Found by.** Testers of nested stores.

**Cause.** Only the turn keeps them apart, and a container or a closed `.sheaf` hides that.

**Tried and undone.** All stores share `FILE.sheaf`, and a save lists that after its rename. If another directory above its base had come first, by the times of change, the save recorded `SHEAF_CONFLICT` and removed its own.
A tester of the fix found that this made new bugs, some of them with a single store:

- It went by the number. A job that was paused after its rename removed another job's confirmed checkpoint, which had taken that number since.
- The failure was recorded while the checkpoint was there. After a death, a restart or a lack of room in that moment, a save that had failed was read, or stayed as the flat file and stopped later saves.

Nor did it end the old bug. Both saves still succeeded if the rival had used the slow save's number and let it expire, or if the second died after its rename.

**What a fix would need.** The rename itself would have to be stopped. A rival can do that by taking its source, which is in a `.sheaf` that it cannot reach, or by filling its target, whose number it cannot know.
For either, something other than a checkpoint must lie beside the checkpoints, and that was [tried and undone](nested-stores-guessed-at-rights.md) too.

**Test.** Expected to fail, in `folder/`: `container_hides_the_outer_store`, `container_hides_a_slow_newer_save`, `container_hides_a_save_that_dies_in_its_commit` and `outrun_save_takes_an_expired_number`.
In `interfaces/`: `closed_turn_above_a_store_is_missed`, `closed_turn_below_a_store_is_missed`, `first_turn_below_a_store_is_missed` and `turn_from_a_user_namespace_is_missed`.
These guard against the attempt, in `folder/`: `withdrawal_removes_anothers_checkpoint`, `withdrawal_removes_a_checkpoint_that_was_moved_in`, `failed_save_stays_if_its_withdrawal_is_cut_short` and `withdrawn_save_stays_as_the_flat_file`.
