# What was kept of removed files filled the disk, and kept their directories

**Showed.** Saves failed beside 22 `.whole` versions of files that the model had removed, or beside what dead jobs had deleted in other directories. `rmdir` failed with `ENOTEMPTY`. A quota of files was used up.

**Found by.** A tester, which was a language model.

**Cause.** A `.whole` never yielded, a deleted file yielded only to a write in its own directory, and nothing followed `rmdir`.

**Fix.** The versions of a missing file yield as a last resort, also from the directories beside the writer's, and to an open. A rank's `rmdir` that fails removes them if nothing else is in the way.

**Test.** `stored/whole_versions_of_removed_restarts_fill_the_disk`, `stored/directory_of_deleted_restarts_cannot_be_removed`, `paths/dead_jobs_deleted_files_in_other_directories_fill_the_disk` and `paths/deleted_files_use_up_a_quota_of_files`.

**Cost.** A write that finds the disk full lists the directories beside its own.
