# A repair that finds no room deletes what a job has set aside

**Showed.** No job ran. A server was retired on full disks, and `ocean.set-aside-…` was deleted, although its missing files were only out of reach.

**Found by.** A tester, which was a language model.

**Cause.** A repair starts the same clean-up as a save. That removed every such file without a pin by hand, and read nothing first.

**Fix.** Only a save frees a checkpoint that was set aside (`crates/coordinator/src/reclaim/set_aside.rs`). It must have no pin of any kind, it must give `CORRUPT` when it is read again,
and its file must have a whole checkpoint that was saved since. The record must be unchanged when it is removed.
Both reads cover only the groups of which servers confirm too few stripes. To verify all would take as long as two saves, while a save waits.
The file's name says where it has come from, so no format has changed.

**Test.** `servers/repair_without_room_deletes_what_was_set_aside`, `servers/save_without_room_frees_only_what_is_damaged_and_superseded`, and the tests of `crates/core/src/records/set_aside.rs`.

**Cost.** The save that sets a checkpoint aside can no longer have its room, and gets `NO_SPACE` on a store without room for both.
What comes from a file whose name has about 1,000 bytes goes only by `sheaf rm`, since its own name cannot say that.
