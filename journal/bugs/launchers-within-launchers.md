# Two launches within another launcher, or of `torchrun`, formed one job

**Showed.** Two tasks of `sheaf run` each ran `mpiexec -n 2`. The first ranks of the two committed one checkpoint, with a half from each.
So did ranks of two launches of `torchrun` with one `SHEAF_JOB`.

**Found by.** A tester of the clients, and one of the known limits.

**Cause.** The first launcher of a fixed list was believed, which here was the outer. And none of `torchrun`'s variables was in the run's name.

**Fix.** `launcher/nesting.rs`: the launcher whose variables the fewest ancestors have is the innermost, and numbers and names the run. The list only breaks ties.
So `srun torchrun` now has the numbers of `torchrun` too. Refusing all nesting lost, since `mpiexec` within a step is everyday use.

A script that exports `RANK` looks like an inner launcher, but names no launch. If it repeats its launcher's numbers it is ignored, and otherwise the join is refused.
So is a `SHEAF_RANK` that several processes of an inner launch inherit.

`launcher/torch.rs` names a launch by its id, address and port, and on loopback by its host and batch job too. The count of restarts is left out, since each node keeps its own.
Hydra's address is now in the name under `-pmi-port` as well.

Where [no ancestor shows the order](launches-with-hidden-ancestors.md), most pairs are refused. A batch system's launcher starts its tasks through a daemon, and is taken for the outer.
Only Slurm's daemon is known: if a task of `slurmstepd` began with the rank of `mpiexec` or `sheaf run`, then `srun` is the inner.

**Test.** `interfaces/launches_within_another_launcher_mix`, `interfaces/two_torchrun_launches_mix`, `interfaces/srun_within_another_launcher_gets_its_numbers`, and the tests in `nesting.rs`. `torchrun` and Slurm are played by their variables.

**Cost.** A join under two launchers reads some more files of `/proc`. All nodes of `torchrun` must spell the master's address alike.
