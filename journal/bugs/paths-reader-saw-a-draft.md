# After a crash in a close, a reader got another job's uncommitted bytes

**Showed.** A job was killed just before its close's rename. A reader opened the file, another job wrote half of it, and the reader got that half.

**Found by.** The recorded check, with seed 270121. The fix that lets a failed close take its rename back had caused it.

**Cause.** The dead job left its second link to the previous file. That passed for a user's hard link, so the next draft was the file's own inode, which the reader had open.

**Fix.** No name that a job has given to the file is counted. At first that left out the draft's own name, which a job leaves behind if it dies just after its rename, or with a linked draft that it has not changed. Testers found those.

**Test.** `paths/reader_sees_a_draft_after_a_crash_in_a_close`, `paths/reader_sees_a_draft_after_a_crash_behind_the_rename` and `paths/reader_sees_a_draft_after_an_idle_job_died`.

**Cost.** One more listing at the open of a file that has several links.

A file that really has a second link, or that only some ranks open, has [an entry of its own](paths-crash-parts-links.md).
