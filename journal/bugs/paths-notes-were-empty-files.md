# On ordinary paths, `find -empty -delete` failed a job

**Showed.** After it, a running job's write or sync gave `MPI_ERR_FILE_IN_USE`, and a dead job's synced draft was never named.

**Found by.** The outside review.

**Cause.** A draft's notes were empty files, and a note that is gone means that a rival has taken it.

**Fix.** They are symbolic links to the draft. Only their names count, so those that earlier versions have left still work.

**Test.** `paths/removing_empty_files_fails_the_job`.

**Cost.** None.
