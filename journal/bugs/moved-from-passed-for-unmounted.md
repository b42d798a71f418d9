# A `SHEAF_FROM` that was moved and linked passed for unmounted

**Showed.** It was moved to another file system while a job ran, and a symbolic link took its place. The first save of each new file gave `SHEAF_UNAVAILABLE`.

**Found by.** A tester, of the check for a `SHEAF_FROM` that is unmounted.

**Cause.** Any directory with another device and inode was taken for the mount point beneath.

**Fix.** It is not if the path now leads through a link to another place, and that is not empty.

**Test.** `folder/from_that_is_moved_and_linked_stops_new_files`.

**Cost.** The path is resolved once, and after such a move in each call.
