# A flat save whose staged link was deleted left the old file

**Showed.** The link in `.work/turn` was deleted just after the commit. The save succeeded in silence, and `DIR/FILE` was the checkpoint before.

**Found by.** A tester who purged at each step of a save.

**Cause.** "Not staged" was taken for "published by somebody else". The new list of arrays was then put beside the old file too.

**Fix.** Before its outcome, a save that has not put its image in place itself looks whether the file is its image. If not, it brings the file up to date as a restart does. The list follows only an image that has been published.
Linking the image into the turn again lost: the staged lists may have gone too, and so may the turn.
Looking in every save failed in the simulator: it brought back a file that its user had just moved away.

**Test.** `folder/flat_save_succeeds_without_replacing_the_file`.

**Cost.** After such a deletion, the image is read once.
