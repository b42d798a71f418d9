# An image that was moved back after `sheaf rm --after` was destroyed

**Showed.** A user kept `DIR/FILE` by `mv`, `ln` or `cp -a`, went back with `sheaf rm --after`, and moved the file back. The next save or `sheaf rm` destroyed it, although no kept checkpoint had its bytes.

**Cause.** Its mark said that it followed the newest checkpoint, as does that of an image whose directory has been removed by hand.

**Fix.** `sheaf rm --after` marks the images that it has removed, and only the very file that was saved counts as a successor, never a copy.

**Test.** `flat_image_moved_back_after_going_back_is_destroyed`, and `neither_a_copy_nor_a_removed_image_is_a_successor` in `sheaf-core`.

**Cost.** Three more calls for each checkpoint that is removed. The mark has two more facts, and older marks are still read.

**Left**, by reading. The image is still replaced if the command [cannot mark it](going-back-left-an-image-unmarked.md), if its directory had been removed by hand, or if it is a `cp -a` of an image with an older mark.

**Found by.** A review of the fix of [a user's flat file](flat-users-file.md).
