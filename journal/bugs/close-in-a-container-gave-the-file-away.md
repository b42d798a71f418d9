# A close in a rootless container gave the file away (partly open)

**Showed.** Under `SHEAF_PATHS`, a colleague's file went to a subordinate user, so that nobody could read it. A file of another group than its directory's lost that group.

**Found by.** A tester, and a developer.

**Cause.** As [in a folder](unmapped-users-passed-for-one.md): all who are not mapped show as 65534, and root of the namespace was taken for the real one.

**Fix.** Nothing is given to that number, and a directory of that owner is not trusted. A file of such an owner keeps its own inode, as another user's does.

**Test.** `interfaces/close_in_a_container_gives_the_file_to_a_subordinate_user`.

**Cost.** Such a file is copied back at the close. If its group is not mapped and its directory does not pass one on, it is written in place, and Sheaf says so.

**Left.** Until the copy back, the file has its directory's group, since no call tells two unmapped groups apart.

**Still open.** The user's own file keeps its directory's group for good (`close_in_a_container_changes_the_group`). Keeping the inode of each file whose group is not mapped was tried, and undone.
That is every file in a team's directory, and a tester found that their readers then saw a mix of two versions (`reader_in_a_container_sees_a_mix`). From within the container the two scripts' files look the same, so [no fix exists](container-closed-a-teams-file.md) that mends both.
