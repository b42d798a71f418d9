# A power cut took a confirmed checkpoint, on ext4 without a journal

**Showed.** After the cut, the checkpoint's directory had two names, and `e2fsck` cleared the right one. The restart gave the checkpoint before, in silence.

**Found by.** The outside review.

**Cause.** A commit synced only the directory that it renamed into, so the old name stayed on the disk. So did any other name that Sheaf had just removed, such as
one in `.sheaf/jobs`, whose inode a checkpoint's directory could be given next.

**Fix.** Whoever completes a commit, or is about to read it, also syncs the directory that it came from. That holds on every file system.
On ext4 that is not known to have a journal, each removal of a name is synced too, except inside trash, which goes as a whole.

**Test.** `folder/commit_is_lost_on_ext4_without_a_journal` and `folder/old_name_takes_a_commit_on_ext4_without_a_journal`.

**Cost.** One more sync of a directory for each commit and each read, beside the one that there was. Without a journal, about a dozen more for each save,
most of them in the background. There, on a loaded machine, a hundred saves of 1 MiB went from 4.4 s to 4.6 s in `segments`, and from 5.0 s to 6.7 s in `flat`.
