# Review 9: stored files through MPI-IO

Someone who wrote none of the code tried to lose data through `sheaf:` and `SHEAF_FILES`, on servers and in both formats of a folder, and tried the new
rule for a flat `DIR/FILE`. All ran on one machine with ext4 and debug builds, under MPICH and Open MPI. **The draft protocol held under every fault. Data was lost
with no fault at all**: by handles that share an open, at `MPI_Finalize`, and by a restart in a flat folder.

## What is promised

| promise | held? |
| --- | --- |
| A close that succeeds has committed its handle's writes | under faults, yes. Not in findings 1 and 3 |
| Nothing of a dead job's is committed, and the previous file stays whole | yes |
| All ranks of a call get one outcome, and no call hangs | yes |
| A server, an aggregator or the catalog may die or pause | yes |
| Overlapping closes count once for `keep`, and checkpoints never change | yes |
| `MPI_Finalize` commits a file if all have synced, and otherwise keeps the previous one | only with one open: finding 4 |
| A job's opens see what the others have synced or closed | not through a handle that shares an open: 1 and 5 |
| `DIR/FILE` is never replaced by an older one, and no damage makes Sheaf delete | no: 2 |
| A dead job's space is freed | in a folder, later than the guide says: 8 |

## Findings

| | what happened | cause |
| --- | --- | --- |
| 1 | Rank 0 kept a handle of its own. After all ranks had written `abcd` and closed, its next open appended `ZZ` and left `ZZcd`. A `set_size` was lost too. Every call succeeded | A handle that shares an open kept that open's old revision |
| 2 | A job that only read replaced `DIR/FILE`, and destroyed the only copy of: the newest checkpoint, whose directory was lost; an old one that its user had moved back; a forked run's result | The mark says that Sheaf once wrote the file, and was taken for leave to delete it |
| 3 | After `sheaf rm --after` or a delete, the remaining closes succeeded, and their bytes were nowhere | "Already committed" was believed without a look at the file |
| 4 | With an unclosed header handle, `MPI_Finalize` lost a synced file in 8 of 12 runs, and committed an unsynced, cut one in 6 of 12. It also failed other ranks' closes | Opens were ended in the order of random numbers, and each decided for itself |
| 5 | With one unclosed handle, a rival's commit, a delete or a pause of 50 s made all later opens stale, and then fail | They shared the dead open |
| 6 | Under `SHEAF_FILES`, a file that is also written by `fopen` ends up in two halves, with only a warning | The ordinary file at the path is not refused |
| 7 | The tests' trap saw none of a store's renames, links or creations | The store makes those relative to descriptors |
| 8 | Three dead drafts, 46 MB, outlasted later commits and `sheaf rm` | Only twenty minutes of silence frees a draft |

## The load

Jobs of four ranks wrote two files in ten ways: together, on halves, alone, with second handles, and with handles that were never closed. Each write had its own
place. Every call and its result was logged, and after each job, or pair of jobs, all kept checkpoints were read and compared with the logs.

| | |
| --- | --- |
| jobs | 897. Of those 214 were killed, and 118 were relaunches at once |
| other faults | 52 paused ranks; 77 servers, aggregators or catalogs killed or paused; 229 jobs with a trap on one system call |
| closes that succeeded, counted by rank | 4,738, for 11,337 writes |
| checkpoints read; checks of `keep` | 2,804; 493 |
| lost, mixed or dead bytes, differing outcomes, hangs | 0 |
| calls that failed with no rival job | 0 |

The same check finds lost writes within 25 jobs of the previous library. Here it raised one alarm, a damaged description. The trap had made a `write` twice, and so
appended a second copy, whereas a request that is sent again has the same offset. The trap was mended, and widened for finding 7. The 315 jobs in a folder that followed raised none.
Twice `DIR/FILE` was behind the newest checkpoint, though it had every confirmed write, and twice more than `keep` were kept. A kill may cause both. They were not traced.

| also tried | result |
| --- | --- |
| 1,138 trials that each failed one call before or after it acted, repeated it, tidied, or killed the rank | 7 errors, all from the sync of written data. The next job always worked |
| a rank stopped at 39 points of a flat close, while another closed | the other committed within 30 s, and `DIR/FILE` had its bytes |
| PnetCDF 1.15 in both modes and HDF5, 143 kills | 284 checkpoints, each one whole version |
| three of five servers killed, or paused | errors on all ranks after 27 s and 59 s |
| the catalog away for 45 s | the close waited, and succeeded |

Of the reported failures, these no longer happen on stored files: a rerun in one batch script, a launch on the same port, `ESTALE`, a repeated removal, tidying, a close beside an
unclosed handle, `NC_NOCLOBBER` with shared or static PnetCDF, and settings that reach only some ranks. The `FILE*` is finding 6. A killed job's synced writes are lost, as the guide says.

## Two applications, killed in mid-write

| | without the layer | under `SHEAF_FILES` |
| --- | --- | --- |
| miniWeather, in record 4 | the header says 4 records, and the file has 3.5 | 3 whole records, in all three stores |
| the same with a static PnetCDF | | the same in `flat`. Elsewhere its first reopening fails, as the guide says |
| LAMMPS's dump, in a second run | the first run's 5 frames are gone, and 2 are begun | the first run's 5 frames, byte for byte |
| LAMMPS's restart, in save 2 | unreadable | refused from the start. After the `sheaf import` of a copy, it **restarts at step 40 with the atoms of step 20** |

## The changed tests

These were judged by reading.

- **Weaker than the contract.** The simulator now lets a job take a flat file back to an older checkpoint, and demands it where it used to spare the last copy. That hid finding 2. The flat crash
  test no longer asks that a dead job's draft goes, which hid 8. The test of overlapping handles no longer asks that one checkpoint is kept.
- **Sound.** The three excuses of `closes`: a stale sync of data, too few servers, and a new name after a blackout. It has a fourth, for a dead job's close that may yet land. The test of an earlier job of
  the same name had to go. A draft's golden file was replaced, which is allowed only because 0.3 is unreleased.
- **Gaps.** `closes` never removes a file or goes back, and does not ask that a failed close stays invisible. The test of 200 files starts measuring after the opens, which cost their first rank 13 to 27 KB each.

Not tried: several machines, a network file system, `srun`, a shared name server, three catalog members, and idle connections to rank 0.

## Repeated after the fixes

A second reviewer, who wrote neither the code nor the fixes, ran the same cases, and the same load with the same limits and seeds. **No confirmed write was lost.
The new wait at `MPI_Finalize` brought two faults of its own**, A and B below. All of this describes the build before those were looked at.

| finding | now |
| --- | --- |
| 1, an old view | fixed in all three stores |
| 2, a restart destroys `DIR/FILE` | fixed. In all four cases the file is left. A lost directory gives a warning, and a save over a person's file is refused. But see D |
| 3, a close of removed bytes | refused: each such close fails |
| 4, `MPI_Finalize` | fixed: 12 of 12 synced files were committed, and none of 12 unsynced ones. But see A and B |
| 5, an unclosed handle | fixed if all ranks open the file again. An open by one rank is refused for as long as the old handle is open |
| 6, `SHEAF_FILES` and `fopen` | refused, and the message names `SHEAF_PATHS`. LAMMPS no longer restarts from wrong atoms. If its file is adopted in `flat`, its next `fopen` still cuts that checkpoint, which then gives an error |
| 7, the trap | fixed, by reading |
| 8, dead drafts | stands: 46 MB outlast later commits and `sheaf rm`. The guide now says so |
| a delete of a file that is only a draft | stands: the delete fails, and the bytes are in the file that is created next |

| new | what happened | cause |
| --- | --- | --- |
| A | Rank 0 left its own open to `MPI_Finalize` after an `MPI_Bsend`, which rank 1 had to receive before it closed. MPICH hung. Under Open MPI 4 MiB took 22 s. Before the fixes, 64 MiB took 0.3 s | The wait probed a communicator of one rank, which drives nothing in MPICH, and did so only twice a second |
| B | One `EACCES` during that wait made `MPI_Finalize` commit a file that another rank had cut and never synced, at 10 of 13 steps. Standard error said that it had not | An error ended the wait, and the close did not ask again whether an open was in use |
| C | On an ordinary path with no old file, a dead job's unsynced draft left too little room, and each restart failed | Only a commit removes such a draft. The repeat of review 8 had found this too |
| D | With `keep` 1, an image that was kept by a hard link and moved back was replaced by a job that only read | The newest image's mark still names the file that it once replaced |

| the load on stored files | |
| --- | --- |
| jobs | 602. Of those 142 were killed, and 84 were relaunches at once |
| other faults | 39 paused ranks; 72 servers, aggregators or catalogs killed or paused; 187 jobs with a trap on one system call |
| closes that succeeded, counted by rank | 3,184, for 7,761 confirmed writes |
| checkpoints read; checks of `keep` | 1,599; 315 |
| lost, mixed or dead bytes, and differing outcomes | 0 |
| jobs with a failed call and no rival | 1, in which a rank had been killed |
| hangs | 1, in the launcher. All ranks were dead, and Open MPI's `mpiexec` was stuck in `PMIx_server_finalize`. That cost one of the five runs half its time |

The machine was busier, so fewer jobs ran than the first time. Three of five servers killed or paused still give errors after 26 s and 59 s.
The wait at `MPI_Finalize` ended rightly with two handles or two files, a rival's commit, a dead rank, tidying, a rank that was 40 s late, and in 236 trials that each failed one changing call.

**Ordinary paths**, on the same build. A handle no longer commits a draft in which another's write has failed. A short write that ROMIO completes no longer fails the close. A restart
that lacks room because of a leftover draft is refused, and keeps the good file. Three minutes of that load ran 1,084 jobs with 743 faults. No successful close lost a byte, and no dead job's bytes were committed.
Nine rounds had a part of a job whose ranks opened the file separately, which promise 12 allows. In two more, rival jobs wrote in place to a file with a second link, after the layer had said that it could not protect it.

**The changed checks**, by reading.

- The simulator's two rules for a flat file are exactly as they were before they were loosened.
- The model's new allowance is sound. It accepts `SHEAF_NOT_COMMITTED` only for a number that was never committed, and only if the save began before the damage.
- The size check on CephFS is now skipped only on ordinary paths, on ranks other than 0, from a change of size to the next open. That is sound.
- The end-to-end tests of a flat file now ask what the contract does. Three of them dropped a case that used to succeed and is now refused: `touch`, and a save or going back in a copy of the folder, each after
  the newest directory was removed by hand. The refusal is safe and clear, but no test asks for it in those three cases.
- Seeds 5067 and 9612 of `flat` [fail](flat-name.md#what-is-left) since the new rule, and have not been fixed. They were not run here.

**Since then**, and so not reviewed. A and B are fixed (341473c), and both reproducers pass. Seeds 5067 and 9612 pass, by a checksum in the mark, which only smaller
images get. C and D stand.
