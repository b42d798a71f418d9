# In a user namespace, all who are not mapped passed for one user

**Showed.** In a rootless container, a stranger's planted image replaced a flat file in a sticky folder. A private file got a wider group. A save that might not replace the flat file committed, and then hung.
A checkpoint was given to a subordinate user. And a restart left a `.sheaf` that the folder's owner could not write.

**Found by.** A tester.

**Cause.** Such users and groups all show as 65534. Sheaf compared that number, gave files to it, and took the namespace's root for the real one.

**Fix.** That number proves nothing there, and is given nothing (`net/os/unmapped.rs`). A checkpoint that could not be given its directory's group is opened once it is in its place.

**Test.** In `interfaces/`: `stranger_replaces_a_flat_file_in_a_sticky_folder_in_a_user_namespace`, `private_file_changes_its_group_in_a_user_namespace`, `flat_save_never_returns_as_root_of_a_user_namespace`,
`container_gives_a_checkpoint_to_a_subordinate_user` and `restart_in_a_user_namespace_locks_the_owner_out`.

**Cost.** Such a job refuses a sticky folder whose `.sheaf` is root's. A file that has been closed further than by the umask becomes its saver's alone.

**Left.** No call tells two unmapped groups apart. A file whose mode is just what the umask gives is taken to have the group of new files, or a team with umask 007 would lose every file that it shares.
So if only its group has been changed, a save from such a container changes it back.
