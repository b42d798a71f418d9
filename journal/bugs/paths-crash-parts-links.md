# On ordinary paths, a crash parted a file's hard links, or changed its owner (partly open)

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Showed.** A member of a group updated another's file, which had a second hard link, and was killed. After the restart the file was the member's, and its other name had the dead job's bytes.
A failed close did the same, and a program that had such a file open read another job's uncommitted bytes.

**Found by.** The outside review, and testers.

**Cause.** Such a file's draft was its own inode, and a copy had its name until the close.

**Fix.** Its draft is now a new inode, which is committed like any other. Only then does the close copy the bytes into the file's own inode, and give that its name back (`crates/paths/src/original.rs`).
So nothing uncommitted gets there. If the job opens another of the file's names meanwhile, it joins the draft. A descriptor by another name is now noticed too. It used to tear the previous file.

**Test.** In `testing/regressions/paths`: `crash_changes_owner_and_parts_links`, `failed_close_shows_under_a_second_link`, `reader_of_a_linked_file_sees_a_draft` and
`descriptor_of_a_second_link_tears_the_file`. `job_with_both_links_open_loses_a_write`, six unit tests and `UpdatesThatKeepTheInode` guard what worked before.

**Cost.** Rewriting such a file of 256 MiB takes 0.74 to 0.88 s in place of 0.41 to 0.64 ([measured](../cost-of-fixes.md#after-the-last-fixes)).
One rank compares the whole file at the close, and writes what differs. A file with two names pays that at each handle's close.
It needs room for its new version twice, and the close fails before the commit if there is none. A fault that outlasts 20 s in that copy fails the close although the file has its new version, and says so.
If a rival has put a copy in the file's place meanwhile, the save succeeds and parts the links, with a notice.

**Attacked.** A tester found seven cases that had worked before. Five are fixed: a file that the kernel will not link (`foreign_set_group_file_fails_each_close`), a name that the job deletes
(`write_by_a_second_link_is_lost_with_the_first`), and a reader's handle that kept the name away (`reading_handle_lets_the_next_save_part_links`, `last_handle_undoes_what_followed_a_close`, `crash_after_a_close_parts_links`). The others are the first two below.

## Still open

- **A file that grows until it does not fit twice** (`growing_file_loses_its_owner`). The fix caused this, and stays: it gives an error or a notice and loses no bytes, and the old bug gave wrong bytes in silence.
  The new version must be whole somewhere while the old inode is filled with it, so it needs its room twice. Only a draft that is the old inode avoids that, and the open cannot know that the file will grow.
  Where the file system can share blocks, the copy back could do so. That has not been tried.
- **A fault that outlasts 20 s in the copy back** (`lasting_fault_in_the_copy_back_tears_the_other_name`). The fix caused this too, and stays: the name has a whole version, and the user is told. Before, any failed close left the other name torn.
  The close used to give up after a second (`fault_in_the_copy_back_tears_the_other_name`), and now takes up to 20 s longer to fail. No fix exists for a fault that lasts: the other name's inode is half written,
  and takes neither the rest nor its old bytes. Sheaf does not know that name, so it cannot give it to another inode.
- **A crash between the commit and the return of the name** (`crash_in_the_copy_back_parts_links`). That time lasts until the job's last writer ends. No call changes an inode's bytes at one stroke, so another inode must have the name for a while.
  Nor can the next job finish the copy. The first may only be paused, with the old inode open, and would then write its older bytes into the file: no call takes a descriptor away from another process.
  And a torn inode cannot be told from one that has since been saved by its other name, which the copy would undo.
  The [lock of the copy back](paths-copy-back-undid-a-save.md#a-save-within-one-try) could now show that the first job is dead, but does nothing about that second reason.
- **A reader of such a file can see both versions** if it reads during or across a close (`reader_of_a_linked_file_sees_a_mix`). The inode that it has open is the one that the other names need changed.
  So for a program such as `ncdump` no fix exists: the close must change that inode or part the links.
  For a reader that has the layer, two ways were tried, each as a prototype outside it. Both broke programs that have no rival:
  - A read fails if the inode's time or size has changed since the open. That gave an error here and in `reader_sees_a_draft_of_some_ranks`. But it also failed a reader after another rank of its own job
    had written, through MPI or a descriptor. Once that rank has closed the file, nothing on the disk says whose change it was.
  - A reader locks a byte beyond the file's end, by which a writer could know of it. A write then hung where OMPIO locks the whole file (`fs_ufs_lock_algorithm=2`).

  Not tried: a record beside the file for each reader, or a mark on the inode that names the job which has changed it. The first would write in the folders of shared input files, under one lock for thousands of readers.
  Both need a look at the file after every read of every covered file, nonblocking ones too.
- **A file of which the job may have a descriptor** is still its own draft: that descriptor writes to the inode, whatever Sheaf does. An open by only some ranks cannot rule one out on the others
  (`restart_by_some_ranks_leaves_links_parted`, `reader_sees_a_draft_of_some_ranks`, `idle_job_with_two_handles_parts_links`).
  The kernel can, by a lease, for the user's own file on a local disk. A new inode for such a draft was tried, and the first and the third script held. But a rank outside the open cannot find that draft by the file's other name.
  It read old bytes, and its close failed (`ranks_that_each_open_another_link_lose_a_write`), with no crash and no second job. So that was undone.
  It would not have helped the second script: a lease does not say whether a reader is of this job, which must see each write, or of another, which must not.

Leaving such files to MPI would tear files that are protected today. Mending at the restart was tried, and undone. It cannot tell the dead job's bytes from a later save by the other name,
except by a clock, and a tester found four ways in which it did more harm than the bug: `restart_undoes_a_save_by_the_other_name`, `fault_in_a_restart_empties_the_other_name`,
`restart_changes_the_draft_that_it_reads` and `restart_undoes_a_change_of_rights`.

A fault in the close and then a crash were tried together by hand, on a file with two names that one rank saves. Faults of 3 and of 9 calls began at each call after the last write,
and faults of 30 calls and lasting ones at every third. The short ones left both names whole and linked. The long ones showed only the lasting fault above, and a failed close that leaves the new file.
