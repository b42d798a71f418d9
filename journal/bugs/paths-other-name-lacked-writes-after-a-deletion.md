# On ordinary paths, a file's other name lacked what was written before the first was deleted

**Showed.** A job wrote and synced a file with two names, deleted the one that it had open, and opened the other. It read the old bytes. If it wrote too, both closes succeeded, and the first handle's bytes were lost.
If it saved a new file under the deleted name first, the old handle's close failed, and the other name lacked its bytes.

**Found by.** A tester, who attacked [the fix for parted links](paths-crash-parts-links.md).

**Cause.** A draft without a name could not be joined, so the second open began its own. The first close took that for a rival's save, and gave only a notice.
The commit of a new file took the job's own older draft for a rival's, and removed the name under which the original waits.

**Fix.** An open by another name joins such a draft. A close fails if its changes have no name and could not be copied to the others.
A commit now spares the job's own drafts, and the record says that the job has removed the name, so the old draft no longer claims it.

**Test.** In `paths/`: `other_name_lacks_writes_after_a_deletion`, `name_made_anew_fails_the_old_handles_close` and `other_name_is_stale_beside_a_file_made_anew`.

**Cost.** The job's record has one more field. It does not outlast the job.

The fix first took a rival's later commit for a removal, and so failed a close that had committed. `UpdatesThatKeepTheInode`, in `test_path_crashes.py`, showed that.
Excusing every rival was too much: a tester got a close to succeed whose bytes had no name (`paths/rivals_commit_hides_that_a_deleted_files_link_lacks_writes`). Only a close that has itself committed is excused now.
The others cannot tell a removal from a rival's save, and their error now names both.

The fix also lets a draft without a name rest. A writer that joined it took up its note for a commit that never came, and after a sync the next writer's open failed
with `MPI_ERR_FILE_IN_USE` (`paths/deleted_files_third_writer_is_refused`, by a tester). Joining such a draft now changes no note.

After a removal that failed, the record still said that the name had gone, and the last close parted the links in silence
(`paths/failed_deletion_parts_the_links`, by a tester). That close now looks whether the draft has the name, and corrects the record.
At first it did not correct it, and a reader missed the job's next save (`paths/reader_misses_a_save_after_a_failed_deletion`, by another tester).
The record now [changes only after the removal](paths-failed-deletion-dropped-writes.md), and needs no correction.
