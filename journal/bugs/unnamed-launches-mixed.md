# Two launches that nothing named could mix

**Showed.** Rank 0 of one launch and rank 1 of another had one `SHEAF_JOB`, and saved one checkpoint. That took `pbsdsh`, or MPICH's `mpiexec` with each rank in a namespace of process ids.

**Found by.** A tester of the launchers.

**Cause.** `pbsdsh` names only the batch job. MPICH names a launch only on its proxy's command line, which the container hides. The name of the run then lacked the launch, and nobody was told.

**Fix.** Such a join of several ranks is `SHEAF_INVALID` unless `SHEAF_LAUNCH` names the launch (`launcher/unnamed.rs`). Intel MPI's launches are named by `I_MPI_HYDRA_UUID`, which was not tried with that launcher.

| option | why it lost |
| --- | --- |
| `PBS_TASKNUM` less the rank | The tasks of two launches that start together may be numbered in turn |
| ask MPICH's proxy through `PMI_FD` | MPI owns that descriptor. It may be in use, or closed and given to one of the program's files |

A user who gives two live launches one `SHEAF_LAUNCH` has [made them one run](two-runs-of-one-name-mix.md).

**Test.** `interfaces/launches_that_nothing_names_mix`. Only the variables of `pbsdsh` were tried.

**Cost.** Those users must add a variable to their command.
