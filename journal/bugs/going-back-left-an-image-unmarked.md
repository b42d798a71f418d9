# After one error in `sheaf rm --after`, an image that was moved back was destroyed

**Found by.** A tester, of [the earlier fix](flat-image-back-after-going-back.md).

**Showed.** The command met one EIO and still succeeded. The image that a person had kept was moved back, and the next save destroyed it.

**Cause.** Images were marked after their directories had gone, so another try found nothing to do. And the longer mark could find no room.

**Fix.** They are marked first, and the mark stays as long as it was.

**Then.** An image that the command could not mark was still replaced: Sheaf's own link to it had been purged, or its directory removed by hand. So the command now also notes on `FILE.sheaf`,
in an extended attribute, to which checkpoint it has gone back and when. No image that follows that checkpoint and was written before then counts as a successor. The last 32 checkpoints gone back to are remembered.
The time is that at which the command took its turn, so a note that lands late does not touch later saves.

**Ruled out.** A command that is killed between marking and removing loses nothing. If such an image becomes `DIR/FILE` again and its directory is removed by hand, the save is refused, and says what to do.
Undoing the note instead would also take back the images that the command did remove.

**Test.** In `folder/`: `flat_image_moved_back_is_destroyed_after_one_error_in_going_back` and `flat_image_that_could_not_be_marked_is_destroyed`. In `sheaf-core`: `marks_that_are_stored_keep_their_meaning` and
`going_back_passes_only_the_later_images_that_had_been_written`.

**Cost.** Two more calls in going back, and one in a save after a removal by hand. Older builds ignore the note.
