# In a container, `srun` within another launcher got the outer numbers (partly open)

**Showed.** Each rank of `mpiexec` or `sheaf run` ran `srun`, whose tasks had process ids of their own. All tasks of a step claimed the outer rank, so tasks of different steps formed one job. That breaks promise 87.

**Found by.** The fix for [launchers within launchers](launchers-within-launchers.md), which left it.

**Cause.** Only the ancestor `slurmstepd` shows that `srun` is the inner. Without it, the other launcher was believed.

**Fix.** The join is refused if the step has several tasks, and no ancestor shows that it is the outer (`srun_beside` in `launcher/nesting.rs`).

**Test.** `interfaces/hidden_srun_within_another_launcher_gets_its_numbers`, and the tests in `nesting.rs`.
`interfaces/hidden_srun_of_one_task_gets_the_outer_numbers` shows a case that is still open, and is expected to fail.

**Cost.** A job that runs `mpiexec` or `sheaf run` in each of several such tasks, with each rank in a container that has its own process ids, must use `sheaf_join_comm` or unset `SLURM_PROCID`.
The first form also refused launches whose command lines show the order, as a tester found.

**Still open.** A step of one task, or beside `mpiexec` one with a task on each node, is still taken for the outer. That is how `mpiexec` starts its daemons under Slurm,
and no variable shows the order. A refusal would stop every such job in a container.
So is a step whose container was not handed `SLURM_STEP_NUM_NODES`.
