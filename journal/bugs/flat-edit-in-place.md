# An edit in place destroys a flat file's checkpoint

**Showed.** Six bytes of `DIR/FILE` were changed in place. A read of its checkpoint gave `SHEAF_CORRUPT`. If the file's time was also set back, the next save replaced the file with success.

**Found by.** The first is a limit of the design. The second was left by [the fix for a user's own file](flat-users-file.md).

**Cause.** `DIR/FILE` is a hard link to the checkpoint's image. Its mark holds while its time and length are unchanged, and a save then does not read it.

**Fix.** The image is [read-only](../flat-rights.md). Root, or `chmod u+w`, can still edit it.

**Test.** `folder/flat_edit_in_place_destroys_the_checkpoint`.
