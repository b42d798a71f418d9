# What was set aside was deleted although it was pinned, edited or whole

**Showed.** One `EIO` on its description, or a lost description, let a lack of room delete a checkpoint that was pinned by hand. A failed move deleted it at once. The only copy of an edited flat file went the same way.

**Found by.** A tester, which was a language model.

**Cause.** The search for room took every description that it could not read for one without a pin, and read nothing else. A turn that could not move a checkpoint deleted it, in order to end.

**Fix.** [One module](../deleting.md) deletes, and only with a proof from a description that was read. A checkpoint that cannot be moved is put back, and the save fails.

**Test.** `folder/pinned_checkpoint_that_was_set_aside_is_freed`, `folder/resume_replaces_an_edited_flat_file`, and `set_aside.rs` in the folder crate's tests.

**Cost.** One that has lost its description, or whose flat image was cut short, now stays until a person removes it. A save that lacks room reads each of the others up to its first damage.
