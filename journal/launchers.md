# Launches never mix, and numbered processes are never each alone

**The problem.** Under Flux without PMI, each process was rank 0 of 1. So was each of PMIx or `torchrun` within a Slurm job of one task. Each then saves its own block as
the whole state. Two staggered `mpiexec` runs with one `SHEAF_JOB` joined across each other. And a plain `./model` in a batch script waited ten minutes, or was refused.

**Names.** If the launcher gives the rank, and its launch has the job's size, its name for the launch is added to `SHEAF_JOB`. `sheaf run` draws one for a whole job.

- Adding it always would part the shares of a job that spans launches.
- Refusing a rank that is claimed twice is not enough: the second claim can come after the save.
- Comparing parents or starting times would refuse right runs.

Ranks that are numbered by hand remain [a limit](bugs/two-runs-of-one-name-mix.md).

**Jobs of one.** Variables are inherited, so they do not say which launcher is the inner one. A fixed order is right for `mpiexec -n 1` within `srun -n 8`, and wrong for
`srun -n 8` within `mpiexec -n 1`, with the very same variables. Refusing every contradiction would refuse the first, which is how ensembles run. Believing the larger
would join eight separate members. So a size of one is refused if another launcher has numbered the process, unless an ancestor's environment shows that launcher to be the outer one.
The ancestor only ever lifts a refusal. In a container that hides it, `SHEAF_SIZE=1` does.

**Batch scripts.** A script is told that it is task 0 of its allocation. It is known by Slurm's lack of a step, or PBS's first task number.
"No step" alone was too little: a container that is handed only the rank and the size would make rank 0 a job of one. So with several tasks the node list must be there too.

Open MPI 4 sets `PMIX_RANK` in a program that it has not launched. That would have turned a plain `./model` into a launch of unknown size, so its own count is read.

Flux, `jsrun`, `mpirun_rsh`, `torchrun`, PBS and Slurm were played by their variables. None of them was run for this.

## A second person's test

25 launches with the real launchers of both MPIs and `sheaf run`, alone and within each other, showed nothing that had worked and now fails. Two that had made silent jobs of one are refused:
`sheaf run -n 1` around Open MPI's `mpiexec -n 2`, and Open MPI's `-n 1` around MPICH's `-n 2`. Numbered processes were still each alone only where the user had asked, by `SHEAF_SIZE=1` or an inner `sheaf run -n 1`.
