# Under `SHEAF_PATHS`, a job that ran as 65534 took strangers for itself

**Showed.** In a user namespace in which the job's user is 65534, it kept its draft in a stranger's `sheaf-incomplete` in a sticky directory, if he changed its mode at the right moment.
It believed a record that another user had replaced. And each close of a stranger's file in a sticky directory failed, where other jobs leave that file to MPI.

**Found by.** A tester, as the twin of [an earlier bug](strangers-passed-at-the-sockets-of-nobody.md).

**Cause.** All who are not mapped show as 65534, and three places in the layer believed that number if it was their own.

**Fix.** Such a job asks the kernel whether it may use `O_NOATIME` there.

**Test.** `paths/stranger_passes_for_a_job_that_runs_as_nobody`.

**Cost.** Such a job opens a file or a directory where others only look at it. Other jobs make no further call.
