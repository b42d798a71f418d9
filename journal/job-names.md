# Which processes are one job

## The problem

When each rank opens a file on `MPI_COMM_SELF`, the opens must share one draft. A later job must never join that draft. We told the two apart by
the launcher's name for the run, and by comparing the draft's date with the process's start. That failed three times in one round:

- `./model || ./model` in one Slurm script has one name. The second run joined the first one's draft, and its close committed nothing.
- With `MPIEXEC_PORT_RANGE`, two launches of MPICH have one name. Within the 5 s allowed for clocks, the second committed the first one's bytes.
- The kernel rounds a process's start down to 10 ms.

We had fixed the last by rounding up. That was the wrong lesson: the rule was a guess, and each fix only made its window smaller.

## Options

| option | verdict |
| --- | --- |
| A broadcast in `MPI_Init` | Exact. But in a coupled run only one program may load the layer, and then it hangs. Kept as `SHEAF_EVERY_RANK=1`, [with a guard](bugs/every-rank-setting-on-some-ranks.md) |
| A message to rank 0 | A program without the layer may take it for its own, with `MPI_ANY_TAG` |
| Join a draft only if its owner answers | A job that is dying still has ranks that answer, and two live jobs would merge |
| Share nothing, and merge at the close | MPI promises that a sync, a barrier and a sync show one open another's writes |
| **A broadcast at the first open by all ranks** | Exact and free, since all who open together have the layer. It does not cover the opens before it |
| **An election through MPI's name service**, for those | Not collective, and its scope is the job |

## The election

Our first plan was that the first to call `MPI_Publish_name` wins. MPICH 4.0 works that way. Open MPI 4.1 lets a later call overwrite: six ranks
that each published and then looked up saw three different values. So each key is now written once, by one rank. The ranks play a tournament on
a binary tree, in which either side of a match may never come, and the winner publishes the name. It takes two or three calls for each
level, about 0.3 ms each here, and only the first rank of an open plays. A job that only opens files on all its ranks never plays.

A launcher without a name service gives no name. An ordinary path is then left to MPI, with a notice, and a stored file cannot be opened
for writing. We have not tried `srun` or Cray's launcher.

A name server that several jobs share (`hydra_nameserver`) keeps a dead job's name. Open MPI can be told to keep a job's names apart, and MPICH cannot. At first each
player marked its own place, and trusted nothing if its mark was there already. A review then committed a dead job's bytes, by having rank 0 open the file in one job and
rank 1 in the next. So under MPICH every rank now posts its mark in `MPI_Init`, which costs one call.

That was still not exact. A rank that never posted its mark in the dead job, because it was still starting or had no layer, took the old name in the next.

| option | verdict |
| --- | --- |
| Distrust any name that is there at `MPI_Init` | A rank that starts late looks just like a rank of the next job. It would write in place while the others had a draft |
| Have the winner wait for every rank's mark first | Old marks end the wait early, and two live jobs can still each post half of the marks |
| Put the launcher's address into the keys | A rank that cannot read it, in a container, would hold an election of its own |
| **Never use a shared server** | Chosen, once we could recognise one |

No protocol on the server alone can be exact, since it looks the same to one job as to two half jobs. We had assumed that a rank cannot know whether its server
is shared, and had never tried. It can: `mpiexec` reports an error for a key that is missing, and `hydra_nameserver` an empty value. Every rank gets the same answer,
whatever the server holds. So on such a server the first job now has no name either, and says so. That was seen with MPICH 4.0.2. The marks stay, for a server that behaves otherwise.

## Opens that have no name

We had let such opens of a stored file be rivals, and had written here that this was no wrong answer. A review showed that it was: a rank read old bytes after
a sync, a barrier and a sync, and `MPI_Finalize` committed one rank's part. So a writer is now refused.

It also lost a write on an ordinary path. A handle without a name was left to MPI, a later open by all ranks got a name, and the inode that the first was writing became a draft.

| option | verdict |
| --- | --- |
| No name for the job ever again | One early read of an input file would cost all later files their protection |
| No name for that file alone | All ranks would have to keep a list of such files, and know each under any path and after a rename |
| **No name while such a handle is open** | Chosen. Each process counts them, and an open by all ranks gathers the counts. A reader of a stored file counts too, since it would never see a sync |

A thread may open a file while another has already reported the count. It cannot simply wait for that meeting, since a rank that has yet to come may be waiting for it.
So the ranks first meet, and only then report. An open waits for the second step alone, which needs nothing more of the program. Once the job has a name there is no second step.

A handle that is left to MPI for another reason lost its write in the same way, if the reason did not hold for a later open: on NFS, only an open by all ranks is protected.
So an open also begins no draft while one of its ranks has such a handle for writing on the same inode. It cannot learn of one that only other ranks have.

## The last line

The summary at `MPI_Finalize` has the same trouble: a sum over all ranks could hang. It is made only if all ranks have met. Otherwise the
election's winner, or rank 0, gives its own counts, and says that they are only its own.
