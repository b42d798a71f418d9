# Going back was not noted if there was no room

**Showed.** `sheaf rm --after` met `ENOSPC` in [its note](going-back-left-an-image-unmarked.md), and succeeded in silence. An image that it could not reach was moved back, and the next save destroyed it.

**Found by.** A developer.

**Cause.** A lack of room counted as a file system that keeps no attributes.

**Fix.** The note draws on the reserve, like the command's other steps. If that does not help, the command warns and goes on, since it must work in a full folder.

**Test.** `folder/going_back_without_room_is_not_noted`.

**Cost.** Where there is never room for the attribute, the command empties the reserve and refills it.

**Then.** After that warning such an image could still be replaced (`folder/image_is_replaced_after_going_back_without_a_note`). If there is no room for the note, the command now changes the marks of the images that it keeps,
which stay as long as they were and so take no room. No file counts as the successor of such an image. So until those have expired, a save after a removal by hand is refused, and says what to do. `sheaf rm --after` is then refused too.
The warning stays, since a purge can take the kept images too. Doing so wherever the note cannot be read back was tried, and undone: where only files keep attributes, as in the simulator, saves were refused after every going back
that a removal by hand followed.
