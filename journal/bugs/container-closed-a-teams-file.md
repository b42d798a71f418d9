# One save from a rootless container locked a team out

**Showed.** In a folder that a team shares by a default access list, or with different umasks, a colleague saved from a user namespace. The flat file, or after a crash the checkpoint, became his alone.

**Found by.** A tester, of [an earlier fix](unmapped-users-passed-for-one.md).

**Cause.** Any mode but that of the saver's umask passed for a sign that the file had been closed to a smaller group.

**Fix.** A file or directory that its group may write is taken to have the group of new files.

**Test.** `interfaces/save_in_a_user_namespace_locks_a_team_out`.

**Cost.** A file of mode 660 that had been given to a smaller team goes back to the directory's group, as before the earlier fix (`interfaces/shared_file_changes_its_group_in_a_user_namespace`, open).
The two look the same in every call, so one of them has to lose. The lock-out came from plain use, and this takes a `chgrp`.

**Still open.** The same lock-out comes from a default list that names a user or a group, since a container cannot set a list with a name that it does not map (`interfaces/save_in_a_user_namespace_locks_a_named_team_out`).
We tried to keep the list that the new file has inherited, if it looks the same, and undid it. Lists that name different teams look the same there, and a save's directory in `.sheaf` inherits from the top of the folder.
A tester of the fix found that a team which was shut out of a subdirectory could then read a save to it, with no fault and no change of rights. That is worse than a lock-out.
`interfaces/container_opens_a_closed_directorys_save_to_another_team` guards against the attempt.

**Why the container cannot tell.** The kernel shows every unmapped id as one number, in a stamp and in a list, and takes none of them in `chown` or in a list. So a new file can get only the group and the list that its directory passes on,
and nothing shows whether those are the old file's. Keeping the old inode would give up the replacement at one stroke, and [was tried](close-in-a-container-gave-the-file-away.md) under `SHEAF_PATHS`.
