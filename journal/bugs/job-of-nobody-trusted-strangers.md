# A job that ran as 65534 in a user namespace took strangers for itself

**Showed.** In a sticky folder, its restart put a stranger's planted image in the place of a flat file.

**Found by.** A developer, as the twin of [an earlier bug](unmapped-users-passed-for-one.md).

**Cause.** All who are not mapped show as 65534, and Sheaf still believed that number if it was the job's own.

**Fix.** Such a job asks the kernel: only a file's owner may open it with `O_NOATIME`. That decides whose directory it is, whether the job is a guest, and whether it may replace a file in a sticky directory.

**Test.** `interfaces/stranger_passes_for_a_job_that_runs_as_nobody`, and `interfaces/job_that_runs_as_nobody_saves_in_its_own_sticky_folder` as its guard.

**Cost.** Such a job opens a directory where others only look at it. Other jobs make no further call.
It now gets `SHEAF_DENIED` in a folder that belongs to root and a team, with mode 0770 and no set-group-ID bit.
