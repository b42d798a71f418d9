# Under srun

Most sites launch with `srun`, and we had only played it by its variables. A real Slurm 22.05 (`scripts/with-slurm`) showed four faults at once.

## The layer's name for the job

The layer found its job through MPI's name service, and `srun` has no usable one.

| MPI, under `srun` | what the layer caused |
| --- | --- |
| MPICH 4.1 to 5.0, with pmi2 | a segfault in `MPI_Init`, with no setting. Slurm answers a missing key with no port, and MPICH reads it |
| Open MPI 4.1, with pmix | seven lines of error from each rank |
| all | a file that only some ranks open was left to MPI |

Now the layer never touches the service under `srun`. The step takes the election's place, and only that: a first open by all ranks still draws a random name.
[job-names](job-names.md) rejected launchers' names because of `./model || ./model`. That can happen within one task too. With pmi2 a second `MPI_Init` after
a finalize dies of SIGPIPE, but with pmix it works. After a crash neither allows one. Without a way to tell the two apart, the second program read the half save of a first that had finalized and exited with 1.

| to tell two programs of one step apart | verdict |
| --- | --- |
| Use the step only if the process is the task itself | Wrapper scripts lose their protection. And `sh -c 'a; exec b'` makes the second program the task |
| Compare the draft's date with the process's start | That failed three times before |
| Speak PMI or PMIx ourselves, before `MPI_Init` | Exact, but two more protocols on MPI's own connection, and none for Cray's. Not built |
| **Count each task's programs, in files on its node** | Chosen. The mark is made before `MPI_Init`, which no rank passes until all have entered it |

The count is wrong if an earlier program of the step loaded the layer in only some tasks, or if each program has a `/tmp` of its own and the plugin is not pmix.
The guide says so. Two programs in turn are fragile anyway: with Open MPI 4.1 and no layer, 1 run of 103 hung in the second, so the test has its tasks meet between the two.
We left the port of `srun` out of the name, though it would tell a reinstalled Slurm's job 1 from the old one's: we could not check that it is the same on hundreds of nodes.

Without the service there is no census at `MPI_Finalize`. So if no file was opened by all ranks, a replaced version outlasts the job.

## A dead name server

It still ends a job of MPICH's `mpiexec -nameserver` in `MPI_Init`. It is the launcher that gives up, at the first request, and no rank can ask whether a server is in use without making one.
Putting the first request off would cost two things: the marks that guard against a shared server, and the census, for which ranks that open no file must sign in at the start.
A job that ends before it has done any work seemed the smaller harm.

## The shell of a step

In `srun -n 4 --pty bash` a program is task 0 of 4, and waited ten minutes. It cannot be made a job of one: under `srun -n 4 --pty ./script` all four tasks do run it, and
rank 0 would save its quarter as the whole. So it is refused at once. `SLURM_PTY_PORT` alone does not show the case, since a step that is started from that shell inherits it. Its tasks have no terminal, though.

## The order of launchers

We had read it from the environments of a process's ancestors, in 248 lines. Containers hide those, and each fix left a narrower twin. Now the order is fixed (`launcher/precedence.rs`).

Our first plan was to put the step into the job's name. But in a batch job Open MPI starts its own node's ranks in no step, and the others in one. Its one remote daemon even looks
just like `srun -n 1` within a rank. So each rank tells the root its step, if it has one, and two that differ fail the join.

`torchrun` comes before Slurm as MPI's launchers do, since `srun torchrun` is its usual launch. `sheaf run` notes the launchers around it, so it works within any.
What is lost: `sheaf run -- mpiexec`, `mpiexec torchrun` and `srun -n 8 mpiexec -n 1` are refused. One `SHEAF_RANK` that several processes inherit is no longer refused at once, but only when two of them meet in a join.
