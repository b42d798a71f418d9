# An unmounted store passed for empty in a job that only read

**Showed.** A job of one rank read a read-only copy that had no `.sheaf`. It was unmounted after the join, and a read gave `SHEAF_NOT_COMMITTED`, on which a model starts cold.

**Found by.** A developer, as the twin of [the same bug in `SHEAF_FROM`](from-passed-for-empty.md).

**Cause.** A process began to check for an unmount only once it had found `.sheaf`.

**Fix.** Until then it goes by where the folder was at its first call, unless that was empty. A read waits for the folder, and then gives `SHEAF_UNAVAILABLE`, if it is missing, or is now an empty directory with another inode on
another mount. A folder that is emptied, made anew, mounted again, or replaced by another copy is believed as before.

**Test.** `folder/store_that_is_unmounted_passes_for_empty`.

**Cost.** Two looks in a process's first call, and a listing if there is no `.sheaf`. Such a job makes one more look after each absent name.

**Then.** A mount point that had files of its own passed for another copy, and an empty one with the store's inode number for the store, mounted again. The first was so for `SHEAF_FROM` too.
On another mount, a folder is now believed only if a name at its top ends in `.sheaf`, or if it has the same inode and time of birth and holds more than `lost+found`.
The tests are in `folder/`: `mount_point_with_files_passes_for_an_empty_store`, `mount_point_with_the_same_inode_passes_for_an_empty_store` and `mount_point_with_files_passes_for_an_empty_from`.
It costs this: if a copy on another mount takes the place of such a folder under a job, and has only subdirectories at its top, an absent name gives `SHEAF_UNAVAILABLE`. In `SHEAF_FROM`, so does a name that exists.
A mount point in which Sheaf has itself been run is another store, for all that can be seen.
