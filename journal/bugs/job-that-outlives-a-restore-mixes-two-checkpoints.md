# A job that outlived a restore mixed two checkpoints

**Found by.** A tester of the operator's tools.

**Showed.** A job had saved checkpoint 15 when a backup was restored whose newest was 5. Its next partial save, 16, succeeded. All undeclared bytes of 16 were those of 5,
or zero if the backup lacked the file, and `sheaf verify` called it intact. The recipe did not say to stop the jobs.

**Promise.** Row 10.

**Cause.** A save inherits from whatever is newest when it is opened. The job had joined before the backup was made, so the restored catalog had its run, and let it go on.

**Fix.** The coordinator remembers each file's newest number when the job last saved or read it, with a position of the catalog's log that was durable then (`coordinator/known_files.rs`).
A partial save gets `SHEAF_CONFLICT` if the file's newest is now lower and the log lacks that position. A read of the file, or a save of all of it, ends that. The recipe says to stop the jobs.

**Not changed.** `sheaf rm` loses nothing of the log. By row 74 what it removes was never committed, so a save that begins afterwards inherits from what is left, and only one that is under way
gets `SHEAF_CONFLICT`. The recorded check holds jobs to that. A folder has no log, so there a backup that is put back under a job cannot be told from `sheaf rm`.

**What remains.** A job remembers 16,384 files. A coordinator that is cut off from the servers during its commit remembers an earlier position, which the backup may have.

**Cost.** About 150 bytes of rank 0's memory for each file, and one more read of the catalog for a partial save to a file that has gone back.

**Test.** `servers/job_that_outlives_a_restore_mixes_two_checkpoints`.
`folder/job_that_outlives_a_restored_folder_mixes_two_checkpoints` shows a case that is still open, and is expected to fail.
