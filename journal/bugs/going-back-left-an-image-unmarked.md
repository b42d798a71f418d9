# After one error in `sheaf rm --after`, an image that was moved back was destroyed (open in part)

**Found by.** A tester, of [the earlier fix](flat-image-back-after-going-back.md).

**Showed.** The command met one EIO and still succeeded. The image that a person had kept was moved back, and the next save destroyed it.

**Cause.** Images were marked after their directories had gone, so another try found nothing to do. And the longer mark could find no room.

**Fix.** They are marked first, and the mark stays as long as it was.

**Open.** An image that the command cannot mark is still replaced: Sheaf's own link to it has been purged or has expired, or the file system refuses the mark. It then looks just like
the image of a directory that was removed by hand. Telling them apart needs a record of going back in the checkpoint that stays, for which there was no time.

**Test.** `folder/flat_image_moved_back_is_destroyed_after_one_error_in_going_back`, and `marks_that_are_stored_keep_their_meaning`. `folder/flat_image_that_could_not_be_marked_is_destroyed` is expected to fail.

**Cost.** None.
