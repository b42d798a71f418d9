# On ordinary paths, a failed close could still leave the new file

**Showed.** The folder's sync failed after the rename. So did the way back, or the previous file had not been given its second name. The close failed, and the name led to the new file.

**Found by.** A tester of the fix of [its twin](paths-failed-close-left-the-new-file.md).

**Cause.** The way back had one try, with no pause, and the close went ahead without a second name whatever the reason.

**Fix.** The close tries the way back and the sync in turn for a second, and takes whichever works. If a fault denies the second name, it fails before the rename.

**Test.** `paths/short_outage_after_the_rename_leaves_the_new_file` and `paths/close_without_a_way_back_leaves_the_new_file`.

**Cost.** A close in which only that link meets a fault, three times in a row, now fails.

**Still open.** If the file system goes on refusing both syncs and renames, the close can neither succeed nor take its rename back. It could only wait for ever. It fails, and says
that either file may be left (`paths/outage_after_the_rename_leaves_the_new_file`).

The fix above was the attempt, and covers a second. For an outage that lasts, this is the argument that no close which returns can be right:

- The change that shows the new file must come before the sync that makes it durable, so an outage can always begin between the two.
- Success would then be a guess. A log that was synced earlier does not help, since programs without Sheaf read the file after a loss of power.
- A failure needs the previous file back, which takes a rename or a link. To unlink the new file, or to write the old bytes over it, leaves no whole version.

A longer wait only moves the limit. One without a limit was not tried: it would hang the job for good on a file system that has turned read-only.
