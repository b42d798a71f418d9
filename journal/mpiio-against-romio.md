# MPI-IO against ROMIO

There were two targets. An ordinary path takes at most 1.1 times as long as the same MPI with a sync. A stored file in `segments`, on
CephFS, takes at most half as long, wherever ROMIO takes over a second.

**The first is met in most series, and MISSED in some, mostly where a run takes about a second or less. The second is MISSED for E3SM-IO's F, G and I and for 8-byte pieces with gaps,
and with four ranks for the ocean too. A program that reopens its file for each record is far slower than without Sheaf, and slower than under the old engine.**

## The real programs, on quiet machines

Each ran on a virtual machine of 8 cores that did nothing else: 8 ranks on ext4, and 4 on CephFS. A cell has the ratio of the medians to plain MPI with a sync.
Two ratios are two series, of three or five runs each, in turn. On ext4 the second had larger files. [The raw results](results/machines/mpiio-applications.txt) have every run.

| | ext4, pass-through | ext4, old | CephFS, pass-through | CephFS, old | CephFS, `segments` |
| --- | --- | --- | --- | --- | --- |
| IOR, blocks | 1.07, 1.06 | 0.87 | **1.11** | 1.08 | 0.40 |
| IOR, records | 0.99, 1.01 | 1.15 | 1.06 | 0.71 | 0.21 |
| E3SM-IO F | 1.00, 0.93 | 0.56 | **1.22**, 0.95 | 1.37 | **4.13, 3.25** |
| G | **1.24**, 1.01 | 1.11 | 0.97, **1.13** | 1.78 | **1.44, 1.76** |
| G through HDF5 | **1.14**, 1.07 | 2.00 | 1.08, 0.99 | 0.95 | 0.45, 0.46 |
| I | 0.70, 1.04 | 0.39 | 1.00, 1.02 | over 9 | **0.97, 1.05** |
| masked ocean | **1.44**, 0.88 | 1.23 | 1.10, 1.08 | over 18 | **0.51, 0.71** |
| gaps, collective | 1.04 | 0.12 | **1.28** | over 100 | 2.17, of 0.4 s |
| gaps, independent | **1.54, 1.19**, of 0.07 and 0.19 s | 1.11 | 1.01 | over 50 | 5.12, of 0.8 s |
| miniWeather, which reopens | 2.53 | 1.80 | 11.2, and 10 to over 15 | 6.2, 5.6 | |

Runs of one method differ by up to twice on ext4, so one series cannot tell 1.0 from 1.2. The pass-through was kept although the old engine is faster for some
programs on a local disk: it has no case in which it cannot finish, and it is as right as the site's own MPI.

miniWeather's first access after each open is by one rank, which then copies the whole file alone: 2 GB in all. The old engine copied at the close, on all ranks.
We tried four threads for such a copy (f62d31a). On CephFS the run then took 30 to over 45 s, against 19 to 30, though polling for the lock had changed in between too.
They gained nothing anywhere, and were taken out. The result was not timed again.

The rest of this entry is from machines of 32 cores.

## The set-up

`bench/scripts/mpiio_paths.py` ran 8 ranks of MPICH 4.0.2 on one machine of 32 cores. The methods took turns, three runs each. CephFS was on
loopback, with three OSDs on the machine's one disk, four ceph-fuse clients, and a ROMIO aggregator for each. Every written byte of every run
that ended was compared with an untimed run's, and none was wrong. `old` is the engine that the pass-through replaced.

- **Quiet** machines ran nothing else, but had no IOR, E3SM-IO or miniWeather. `blocks` and `records` make IOR's calls there.
  [The raw results](results/machines/mpiio-against-romio.txt) have three series, each on its own machine.
- **The busy** machine had those programs, and also builds and tests: a load of 28 to 224. Runs of one method differ there by up to 3.7 times,
  so it cannot judge a ratio of 1.1. [The raw results](results/mpiio-against-romio.jsonl) have each run's load.
- Independent writes with gaps ran with `fuse disable pagecache = true`. Without that, plain ROMIO corrupts them on ceph-fuse.

A cell has the range of the runs in seconds, and the ratio of the medians. A starred ratio is from the first series, with its own plain
runs and often a smaller file.

## Ordinary paths

| quiet, ext4 | plain | pass-through | old | target |
| --- | --- | --- | --- | --- |
| blocks, 6 GiB | 2.75-18.16 | 2.98-3.13, 1.07 | 0.73\* | met |
| records, 2 GiB | 1.77-1.89 | 1.93-2.22, **1.16** | | MISSED in this series |
| the same, seven more runs | 1.95-9.42 | 1.98-2.38, 1.02 | | met in this one |
| ocean, 1.75 GiB | 1.80-6.55 | 1.78-1.90, 0.90 | 1.53\* | met |
| gaps, collective, 288 MiB | 1.90-1.96 | 1.74-1.90, 0.96 | 0.16\* | met |
| gaps, independent, 448 MiB | 1.16-1.49 | 1.37-1.47, 1.04 | 0.74\* | met, in runs that are short |
| 200 small files | 0.27-0.29 | 0.51-0.57, 1.97 | 1.93\* | none |

Each slow plain run was the first of its case. We suppose that the virtual machine was touching that memory for the first time.

| quiet, CephFS | plain | pass-through | old | target |
| --- | --- | --- | --- | --- |
| blocks, 512 MiB | 3.30-3.47 | 3.15-3.29, 0.97 | 1.02\* | met |
| records, 128 MiB | 7.19-7.59 | 7.38-7.68, 1.03 | 0.69\* | met |
| ocean, 256 MiB | 3.01-3.56 | 3.00-3.22, 1.00 | over 15 s\* | met |
| gaps, collective, 224 MiB | 2.22-2.29 | 2.23-2.32, 0.99 | over 15 s\* | met |
| gaps, independent, 10 MiB | 2.38-2.82 | 2.52-2.74, 1.06 | over 15 s\* | met |
| 200 small files | 15.75-15.86 | 31.01-32.37, 1.98 | | none |

A file costs about 1.3 ms more on ext4, and 80 ms more on CephFS. So a file that takes under a second there can be over 1.1: in the first series,
64 MiB of collective gaps took 1.15 times plain's 0.64 s. On ext4, 64 MiB of independent gaps took 1.13 times 0.28 s.

| busy, so not judged | plain | pass-through | old |
| --- | --- | --- | --- |
| ext4, IOR blocks | 3.52-13.12 | 5.00-9.63, **1.66** | 2.82-8.48, 0.94 |
| ext4, IOR records | 1.27-1.70 | 1.41-1.81, **1.23** | 2.92-4.83, 2.84 |
| ext4, E3SM-IO F | 1.29-1.55 | 1.41-1.62, **1.13** | 0.85-0.97, 0.65 |
| ext4, G | 0.84-2.34 | 0.95-2.25, 0.74 | 0.68-1.37, 0.66 |
| ext4, G through HDF5 | 0.70-0.75 | 0.67-0.80, 1.03 | 1.48-2.18, 2.69 |
| ext4, I | 2.05-2.65 | 2.11-2.35, 0.94 | 0.96-1.18, 0.42 |
| CephFS, IOR blocks | 5.20-6.71 | 5.76-8.52, **1.20** | |
| CephFS, IOR records | 4.80-9.08 | 7.77-9.87, **1.11** | |
| CephFS, F | 3.81-4.36 | 3.21-4.86, 1.01; 1.05\* | |
| CephFS, G | 9.11-12.86 | 8.41-12.92, 0.87; **1.16**\* | |
| CephFS, G through HDF5 | 10.00-25.64 | 8.43-21.79, 1.09; 0.78\* | |
| CephFS, I | 4.01-8.73 | 4.45-8.70, **1.46**; **1.17**\* | |

The old engine was often faster on a local disk, and could not finish gaps on CephFS. The pass-through follows ROMIO on both.

## Reopening

The first change to a file that exists copies it.

| 1 GiB, quiet | plain | pass-through | the copy with several threads, on another machine |
| --- | --- | --- | --- |
| ext4, one word a rank | 0.00 | 0.65-0.78\* | 0.61-0.67 |
| ext4, all overwritten | 0.41-0.44 | 1.01-1.05, 2.38\* | 0.94-1.03, 2.45 |
| CephFS, one word a rank | 0.02-0.03 | 2.15-2.44 | 2.74-2.97 |
| CephFS, all overwritten | 1.76-1.91 | 4.28-4.43, 2.28 | 4.85-5.20, 2.31 |

Threads gained nothing here, where eight ranks already share the copy. The old engine overwrote in 1.12 times plain on ext4.

**miniWeather is much slower than without Sheaf.** It reopens its file for each of 21 records of 10 MB. On the busy machine's ext4 it took
4.76-5.74 s against 2.27-2.54, or 2.09 times; the old engine took 1.64. On CephFS it was over 60 s against 4.2. A trace showed why: PnetCDF has each
rank open the file by itself too, the ranks take the job's lock in turn, and CephFS stalled the directory for up to 5 s at a turn.

- A sync of the directory after each change under the lock left such stalls at the next holder's open of the record.
- With a thread that syncs it while the lock is held, which is what was kept, a trace of 8 records had none.
- Those 8 records still took 28 s, traced and under load. Each takes the lock about 19 times, and copies the file. A whole run was not timed again.

## Stored files on CephFS

| | plain | `segments` | target | `flat` |
| --- | --- | --- | --- | --- |
| quiet, blocks | 3.30-3.47 | 0.78-0.85, 0.24 | met | 2.74-2.84, 0.81 |
| quiet, records | 7.19-7.59 | 0.50-0.55, 0.07 | met | 1.08-1.13, 0.16 |
| quiet, ocean | 3.01-3.56 | 1.17-1.19, 0.37 | met | |
| quiet, gaps, collective | 2.22-2.29 | 2.42-2.57, 1.08 | **MISSED** | |
| quiet, gaps, independent | 2.38-2.82 | 6.25-8.60, 2.99 | **MISSED** | |
| busy, IOR blocks | 5.20-6.71 | 1.08-5.64, 0.39 | met | |
| busy, IOR records | 4.80-9.08 | 0.68-1.27, 0.10 | met | |
| busy, E3SM-IO F | 3.81-4.36 | 11.04-11.61, 2.89; over 20 s\* | **MISSED** | |
| busy, G | 9.11-12.86 | 7.86-9.93, 0.73; 3.13\* | **MISSED** | |
| busy, G through HDF5 | 10.00-25.64 | 2.95-5.49, 0.28; 0.50\* | met | |
| busy, I | 4.01-8.73 | 3.65-5.75, 1.13; 1.00\* | **MISSED** | |

**F and G wait, and hardly compute.** E3SM-IO calls `MPI_Barrier` between records. A barrier publishes what was written, and above 256 KiB that is
a durable revision: a segment from each rank, a manifest and a record, synced one after another. That took 200 ms for each of F's records of 0.6 MB.

Over half of it was rank 0 reading the eight new indexes in turn, to find what they hide. They are now read side by side. In two pairs of runs
on the busy machine, F with 25 records went from 10.5 and 10.2 s to 4.9 and 5.7. The tables have this change, except where starred.
What is left is the three syncs, and a link for each segment at the close. To meet the target, a barrier would have to publish without making anything durable.

**Gaps** were not traced. By the code, their 8-byte pieces go through the aggregators one by one, since the ranks' own exchange takes only calls
that leave no gap. Independent ones are a save for each rank, and those take turns.
