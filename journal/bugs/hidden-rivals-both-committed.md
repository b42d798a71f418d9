# Saves that could not see each other's turn both succeeded (open after a crash)

**Showed.** Two saves over one base both succeeded through [nested stores](nested-stores-guessed-at-rights.md). The flat file ended as the older, or the newest checkpoint lacked the other's bytes.

**Found by.** Testers of nested stores.

**Cause.** Only the turn kept them apart, and a container or a closed `.sheaf` hides that.

**Fix.** All stores share `FILE.sheaf`, and a save lists that after its rename anyway. It now does so before it replaces a flat file. If another directory above its base came first, by the times of change,
it records `SHEAF_CONFLICT` and removes its own. It does neither if its turn has been ended, its success has been recorded, or a later save has built on it. Nothing new is kept anywhere.

**Test.** In `folder/`: `container_hides_the_outer_store`, `container_hides_a_slow_newer_save` and `outrun_save_succeeds_beside_its_rival`.
In `interfaces/`: `closed_turn_above_a_store_is_missed`, `closed_turn_below_a_store_is_missed`, `first_turn_below_a_store_is_missed` and `turn_from_a_user_namespace_is_missed`.

**Cost.** A commit's sync now waits for one listing that ran beside it. Not measured. A save also fails if a person moves a higher checkpoint in just before its rename, as it did a moment earlier.
The checkpoint that is taken back can be read for a moment. Before, it stayed.

**Still open.** It stays if its job dies in that moment, or a restart settles it first (`folder/container_hides_a_save_that_dies_in_its_commit`), and if clocks that differ hide which came first.
Only stopping the rename itself would mend the first two, and no fix exists within promise 9. A rival can stop a rename by taking its source, which is in a `.sheaf` that it cannot reach, or by filling its target, whose number it cannot know.
A rename that refuses to replace decides only between saves of one number, and the commit is one already. To learn the number, or to share a source, something other than a checkpoint must lie beside the checkpoints, and that was
[tried and undone](nested-stores-guessed-at-rights.md). Nor can a later job take such a checkpoint away: it looks just like one that a person has copied in.
