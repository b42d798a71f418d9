# Spawned workers failed their parent's close

**Showed.** Workers that `MPI_Comm_spawn` had started wrote a file that their parent had open. The parent's close then failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** The outside review.

**Cause.** They have an `MPI_COMM_WORLD` of their own, and so had another name. They were the parent's rivals.

**Fix.** Under Open MPI the parent passes its name on, in `SHEAF_PARENT_JOB`, and ordinary paths go by that. The lock and the count of handles rely on a job's dying as a whole.
Open MPI 4.1's `mpiexec` ended the parent when a worker was killed, even after `MPI_Comm_disconnect`.

**Test.** `testing/regressions/paths/spawned_workers_fail_the_parents_close`.

**Cost.** One more reduction in each open. MPICH has no hint for the workers' environment, so they stay another job. Its `MPI_Comm_spawn` fails here even without the layer, so no script shows that.
