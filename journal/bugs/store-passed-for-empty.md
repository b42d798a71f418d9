# An unmounted store passed for empty in a job that only read

**Showed.** A job of one rank read a read-only copy that had no `.sheaf`. It was unmounted after the join, and a read gave `SHEAF_NOT_COMMITTED`, on which a model starts cold.

**Found by.** A developer, as the twin of [the same bug in `SHEAF_FROM`](from-passed-for-empty.md).

**Cause.** A process began to check for an unmount only once it had found `.sheaf`.

**Fix.** Until then it goes by where the folder was at its first call, unless that was empty. A read waits for the folder, and then gives `SHEAF_UNAVAILABLE`, if it is missing, or is now an empty directory with another inode on
another mount. A folder that is emptied, made anew, mounted again, or replaced by another copy is believed as before.

**Test.** `folder/store_that_is_unmounted_passes_for_empty`.

**Cost.** Two looks in a process's first call, and a listing if there is no `.sheaf`. Such a job makes one more look after each absent name.

**Left.** A mount point that has files of its own passes for another copy (`folder/mount_point_with_files_passes_for_an_empty_store`).
An empty one with the store's inode number passes for the store, mounted again (`folder/mount_point_with_the_same_inode_passes_for_an_empty_store`).
