# Open: on ordinary paths, a crash parts a file's hard links, or changes its owner

**Showed.** A member of a group updated another's file, which had a second hard link, and was killed. After the restart the file was the member's, and its other name had the dead job's bytes.

**Found by.** The outside review.

**Cause.** Such a file's draft is its own inode, and a copy has its name until the close. After a crash the copy is the file for good.

**Fix.** None: one was tried, and undone. The job's ranks held a lock, and kept a note of the time. A restart that found them dead moved their bytes to a new inode,
filled the original from the copy, and gave it its name back. That rested on a clock, and a tester of the fix found four ways in which it did more harm than the bug:

- It reverted a confirmed save by the other name, since any change in the dead job's lifetime passed for its own (`paths/restart_undoes_a_save_by_the_other_name`).
- One passing fault left the other name all zeros, with no error (`paths/fault_in_a_restart_empties_the_other_name`).
- A program that had the dead job's draft open read the old file's bytes from it (`paths/restart_changes_the_draft_that_it_reads`).
- It undid later changes of owner, access list and attributes, and so let a former reader in again (`paths/restart_undoes_a_change_of_rights`).

Leaving such files to MPI would tear files that are protected today. Writing a new inode and copying it back at the close only narrows the window, and a job that also opens the other name would read old bytes.
For a file that has one name and another owner, that is still worth trying.

**Test.** `paths/crash_changes_owner_and_parts_links` and, without root, `paths/restart_by_some_ranks_leaves_links_parted`, which are expected to fail. The four above hold again.

**Cost.** None.
