# The mount took files for absent that a job finds

**Showed.** `run/f`, which was only in `SHEAF_FROM`, gave `ENOENT`. So did a file whose `FILE.sheaf` was a symbolic link, for which a job gets `SHEAF_CORRUPT`.

**Found by.** A tester.

**Cause.** The lookup of a name that is not listed looked for directories only in the store, and passed on no error but a denial.

**Fix.** It looks in `SHEAF_FROM` too, and passes on every error but that of a bad name.

**Test.** `folder/mount_takes_a_file_for_absent_that_a_job_finds`.

**Cost.** One more listing for a missing name, under `SHEAF_FROM`.
