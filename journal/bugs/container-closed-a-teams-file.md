# One save from a rootless container locked a team out

**Showed.** In a folder that a team shares by a default access list, or with different umasks, a colleague saved from a user namespace. The flat file, or after a crash the checkpoint, became his alone.

**Found by.** A tester, of [an earlier fix](unmapped-users-passed-for-one.md).

**Cause.** Any mode but that of the saver's umask passed for a sign that the file had been closed to a smaller group.

**Fix.** A file or directory that its group may write is taken to have the group of new files.

**Test.** `interfaces/save_in_a_user_namespace_locks_a_team_out`.

**Cost.** A file of mode 660 that had been given to a smaller team goes back to the directory's group, as before the earlier fix (`interfaces/shared_file_changes_its_group_in_a_user_namespace`, open).
The two look the same in every call, so one of them has to lose. The lock-out came from plain use, and this takes a `chgrp`.

**Then.** The same lock-out came from a default list that names a user or a group, since a container cannot set a list with a name that it does not map (`interfaces/save_in_a_user_namespace_locks_a_named_team_out`).
The list that the new file has inherited now stays, if it looks the same. The cost is of the same kind: a list in which one such name has been swapped for another, with equal rights, goes back to the default.

**Why no fix exists for what is left.** The kernel shows every unmapped id as one number, in a stamp and in a list, and takes none of them in `chown` or in a list. So a new file can get only the group and the list that its directory passes on,
and nothing shows whether those are the old file's. Keeping the old inode would give up the replacement at one stroke, and [was tried](close-in-a-container-gave-the-file-away.md) under `SHEAF_PATHS`.
