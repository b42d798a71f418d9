# A mount inside its own folder hung beyond SIGKILL

**Showed.** After `sheaf mount DIR/view`, the mount and `sheaf ls` hung, and the process could not be killed.

**Found by.** The outside review.

**Cause.** Listing the folder walked into the mount, which waited for that listing.

**Fix.** A mount point inside the folder is refused. Directories are compared by inode, so a second path to the folder counts too.

**Test.** `interfaces/mount_inside_its_folder_hangs`.

**Cost.** The mount point must be elsewhere.
