# Open: on ordinary paths, a crash parts a file's hard links, or changes its owner

**Showed.** A member of a group updated another's file, which had a second hard link, and was killed. After the restart the file was the member's, and its other name had the dead job's bytes.

**Cause.** Such a file's draft is its own inode, and a copy has its name until the close. After a crash the copy is the file.

**Fix.** None. These were thought through, and not built:

- Leaving such files to MPI would tear files that are protected today.
- The restart cannot take the inode back, because nothing shows that the other job is dead and will not write to it.
- Writing a new inode, and copying it back into the old one at the close, would narrow the time in which a crash does this. But a job that also opens the other name would then read old bytes.
  For a file that has one name and another owner, this is still worth trying.

**Test.** `paths/crash_changes_owner_and_parts_links`, which is expected to fail.

**Cost.** None.
