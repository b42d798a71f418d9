# On ordinary paths, a crash parted a file's hard links, or changed its owner

**Showed.** A member of a group updated another's file, which had a second hard link, and was killed. After the restart the file was the member's, and its other name had the dead job's bytes.

**Found by.** The outside review.

**Cause.** Such a file's draft is its own inode, and a copy has its name until the close. After a crash the copy was the file for good.

**Fix.** The job's ranks hold a lock, so the restart can see that they are dead. It moves the dead job's bytes to a new inode, fills the original from the copy, and gives it its name back.
It leaves all alone if anybody has changed either since the death, for which the job keeps a note of the time. Only an edit by another program within 0.1 s of the death passes for the job's own.

The first version took the inode from a living job if a dead one had linked it too. The test of rival jobs found that.

**Test.** `paths/crash_changes_owner_and_parts_links`, `paths/restart_by_some_ranks_leaves_links_parted`, and `an_original_is_taken_back_only_from_a_dead_job_and_only_if_nobody_has_changed_it`. Only local disks were tried.

**Cost.** That restart copies the file twice more, on one rank. Each draft of such a file takes a descriptor on each rank, and a thread that sets a time 40 times a second.
If the file has a second name its open pauses for 0.125 s, so that its writes never pass for a dead job's. Not measured.

**Still open.** An inode's bytes cannot change at one stroke, so the names must be apart while it is written, and stay so until a restart. They stay apart for good:

- if the restart has a descriptor of the copy, which would miss all that is written to the original (`restart_with_a_descriptor_leaves_links_parted`).
  An open by only some ranks can rule that out only on a local disk.
- on Lustre, where an evicted client loses its lock and can still write.
- if the draft was removed, there is no room for a third version, or the restart too is killed, just before its last rename.

Writing a new inode and copying it back at the close has the same window, and a job that also opens the other name would read old bytes.
