# Open: spawned workers fail their parent's close

**Showed.** Workers that `MPI_Comm_spawn` had started wrote a file that their parent had open. The parent's close then failed with `MPI_ERR_FILE_IN_USE`.

**Cause.** They have an `MPI_COMM_WORLD` of their own, and so another name. They are the parent's rivals.

**Fix.** None has been tried. Open MPI could pass the name on in the workers' environment. But the lock and the count of handles rely on a job's dying as a whole,
and a parent can outlive its workers. It would then commit what they had written, or wait for their lock. That must be solved first.

**Test.** `testing/regressions/paths/spawned_workers_fail_the_parents_close`, which is expected to fail.

**Cost.** None yet.
