# On ordinary paths, a close that failed after its rename left the new file

**Showed.** The sync of the folder failed, the close reported that, and the name led to the new file. The previous one was gone.

**Found by.** The outside review.

**Cause.** Nothing kept the previous file past the rename.

**Fix.** It has a second name, `.previous`, until the folder is synced. If that fails, it is renamed back under the same rules as any replacement, and the draft stays in sight.
Rivals' drafts are cleared only after the sync. A reader can still see the new file between the two renames, since a name cannot be synced before it exists.
If the file system refuses the way back too, the message says so. A file system that has no sync of directories (`EINVAL`) no longer fails every close.

**Test.** `paths/failed_close_leaves_the_new_file`.

**Cost.** One link and two removals more in each commit, and on FUSE a file that is made and removed. Not measured.
