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
