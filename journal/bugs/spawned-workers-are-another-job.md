# Open: spawned workers fail their parent's close

**Showed.** Workers that `MPI_Comm_spawn` had started wrote a file that their parent had open. The parent's close then failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** The outside review.

**Cause.** They have an `MPI_COMM_WORLD` of their own, and so another name. They are the parent's rivals.

**Fix.** None: one was tried, and undone. Under Open MPI the parent passed its name on in the workers' environment. But the lock and the count of handles rely on a job's dying as a whole,
and a tester found that under `mpiexec --enable-recovery` it does not. A dead worker's handle stayed counted, so later saves were made in place, and a crash destroyed a committed file. That is worse than an error.

Passing the name on only if that option is off was not tried. A process cannot learn through MPI whether its launcher ends a parent with its workers, and a wrong guess would again destroy a file.

**Test.** `paths/spawned_workers_fail_the_parents_close`, which is expected to fail. `paths/dead_worker_leaves_later_saves_unprotected` holds again.

**Cost.** None.
