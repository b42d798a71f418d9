# MPI-IO: a write is not a commit

## The problem

Every write that left a rank's buffer was a whole save to the draft: plan, transfer, sync, and a commit in the
catalog. Saves to one draft build on each other, so ranks took turns. Every read of a writable file was a whole load.
IOR with records of 47,008 bytes ran at 15 MB/s collectively and 58 independently, where ROMIO did about 600.

## The options

Only the last of each table was built. The others were ruled out by reasoning, not by measurement.

| where a rank's writes go | verdict |
| --- | --- |
| a file on the node's disk, until the close | nodes often have none, and then it is memory |
| an ordinary file in the folder, imported at the close | every byte is written twice, and a cluster has no such place |
| saves as before, but side by side | each still has the fixed cost of an attempt, for 1 MiB |
| one leader a node, which gathers for its ranks | wider stripes and fewer connections. But independent calls have no point at which to choose it, and a paused leader stops its node |
| **each rank stores segments of its own, under the attempt of the open** | no plan, no commit and no turns. Reclaiming already spares an open attempt, and servers already fence one that has ended |

Segments become part of the draft at a sync: one manifest and one compare-and-swap for all ranks. They are ordinary
layers, so no reader changed. Saves and loads by the aggregators remain for what they do better: bulk, tiny pieces,
and collective calls on more than 64 ranks, where a layer for each rank would be too deep to read.

| what a barrier does, since HDF5 orders its metadata with those | verdict |
| --- | --- |
| adds segments to the draft | three syncs for a few hundred bytes, and a layer each time |
| stores them unsynced, and passes their indexes round | NFS shows other nodes nothing that is unsynced, and the layers still pile up |
| **copies the bytes to every rank, as the *overlay*** | stores nothing, and rewritten metadata is stored once. Later reads of it fetch nothing |

| how to know which of two ranks wrote last, if collective writes stay in buffers | verdict |
| --- | --- |
| a stamp on every run | stamps would have to be stored, and every reader and fold would have to know them |
| publish before every collective write | the old cost |
| **gather each rank's hull, as ROMIO does, and publish first only if it meets another's unpublished bytes** | one small gather a call. Records and blocks never meet |

That leaves an independent write over another rank's buffered collective one. MPI promises nothing there, but
PnetCDF's fill values rely on it. The writer notices from the hulls, and its segments then go on top
(`crates/core/src/open_file/order.rs`). An independent *read* of such bytes cannot be helped, so the guide no longer says that others
see a collective write when it returns.

## Opens that MPI does not tie together

Ranks that each opened a file on `MPI_COMM_SELF` had a draft each, and all closes but the first failed. Putting the loser's
layers on the winner's checkpoint would have mended that, but not sync, barrier, sync; and a fold mixes a draft's own bytes with inherited
ones. So all opens of a job share one draft, named after the launcher's run and the file. Its record lists its members and its
base, and a commit moves the base on in the same swap. `SHEAF_JOB` is not used for the name, since it recurs after a crash. Nor is
a draft joined that is older than the process.

## Results

Medians of three runs on an idle machine, with 8 ranks, in turn with ROMIO. Writes include the open, a sync and the close,
and reads are from a cold cache. `bench/scripts/small_calls/run` makes them, and all runs are in
[results/mpiio-small-calls.txt](results/mpiio-small-calls.txt). Misses are in bold.

| MB/s | ROMIO | segments | cluster |
| --- | --- | --- | --- |
| write, 47,008-byte records, collective | 941 | 1,921 | 952 |
| the same, independent | 904 | 2,039 | 1,050 |
| write, 4 MiB transfers, collective | 1,444 | 2,206 | **1,038** |
| the same, independent | 1,578 | 2,098 | **1,071** |
| read, records, collective | 2,131 | **1,518** | **1,195** |
| the same, independent | 2,285 | **1,679** | **1,313** |
| read, 4 MiB transfers, collective | 3,420 | **2,728** | **1,448** |
| the same, independent | 3,883 | **2,965** | **1,603** |
| a view of 8-byte pieces | | **171** | 197 |
| the same pieces through `sheaf_write_all` | | 270 | 239 |

## What is still slow

The figures in this section are from a loaded machine, so only their proportions mean anything.

- **Writes to a cluster are as fast as its servers.** I expected a rank's small groups to be the limit. But with 1, 4 or
  8 MiB in flight a rank, IOR wrote 650 to 780 MB/s, and with transfers large enough to be saves, 520 to 640.
- **Cold reads are below ROMIO's.** More reading ahead did not help beyond 4 MiB a rank. On a cluster a rank's stripes are 128 or 256 KiB,
  and loads by the aggregators of what they had saved were a third faster. In a folder the windows that are read ahead do not
  line up with those that were stored, and each stored one ends in a read through the page cache. Neither was mended.
- **A view in a folder** is saved by an aggregator of a quarter the usual size, which may be why it misses. That was not tested.
- **An open and a close cost a commit**: 25 to 30 ms and 65 to 70 ms, where ROMIO takes under 1 ms and syncs nothing. Clearing up now
  runs behind the caller, but the rest is the protocol. So programs that open hundreds of small files miss by far. PnetCDF's
  tests took 465 s in a folder, of which 246 were three that fail early with ROMIO, whose whole run takes 76 s.

Not measured: more than 66 ranks, or more than 20 servers. Every rank that stores or reads by itself has a link to each server.
With 20 servers a node of 32 ranks took 150 MB of its 256, and one of 96 ranks 372 of 512.

## Second round

Three causes were found and removed. All runs are in [results/mpiio-second-round.txt](results/mpiio-second-round.txt).

- **Small stripes were slow because of their pages, and not their size.** With direct I/O the bare disk read 1 GiB in 0.44 to 0.52 s into small
  pages, and in 0.20 to 0.22 s into huge ones, at every size from 128 KiB to 1 MiB. Only buffers of 1 MiB were cut from huge pages. Now all
  from 128 KiB are, which took 4 MiB writes on a cluster from 0.96 to 0.72 s. Reads gained less, from 0.52 to 0.49.
- **Windows that are read ahead now end where the stored ones do.** Records went from 0.54 to 0.40 s in segments, and from 0.69 to 0.62 on a cluster.
  Blocks did not gain.
- **Tiny pieces are exchanged through MPI**, with the code of ordinary paths, and each rank stores or fetches whole windows. The guess about the
  aggregator's size was not tested, since a full one is hardly faster. The exchange needs 131,072 runs a rank, whose 32 bytes each pay for its
  buffers, and no gaps, which would make the indexes large.

Windows of 2 MiB gained nothing. With 16 MiB a rank in flight, a cluster read in 0.41 to 0.49 s, but promise 6 has no room for that.

These are seconds for 1 GiB from 8 ranks on an idle machine, and medians of three. `bench/scripts/mpiio_paths.py` makes IOR's calls, and checks every word. Misses are in bold.

| | ROMIO | `SHEAF_PATHS` | segments | cluster |
| --- | --- | --- | --- | --- |
| write, records, collective | 1.12 | 0.91 | 0.50 | 0.66 |
| the same, independent | 1.25 | 0.95 | 0.53 | 0.79 |
| write, 4 MiB, collective | 0.73 | 0.43 | 0.53 | **0.75** |
| the same, independent | 0.73 | 0.43 | 0.53 | 0.68 |
| read, records, collective | 0.62 | 0.37 | 0.53 | 0.55 |
| the same, independent | 0.35 | 0.35 | **0.49** | **0.51** |
| read, 4 MiB, collective | 1.91 | 0.30 | 0.38 | 0.47 |
| the same, independent | 0.27 | **0.29** | **0.37** | **0.46** |
| 8-byte pieces: write | | 0.53 | 0.62 | 0.82 |
| read (0.45 from a flat file, which took 5.8) | | 0.31 | 0.43 | 0.60 |
| 256 MiB of those, MB/s: view; `sheaf_write_all` | | | 1,437; 258 | 919; 239 |
| `small_calls/hdf5.c` | 0.17 | | 0.21 | 0.28 |
| `small_calls/netcdf.c` | 0.51 | | 0.33 | 0.44 |
| the shorter HDF5 program of `mpiio_cases.c` | 0.081 | 0.068 | 0.159 | **0.242** |
| its netCDF program | 0.041 | 0.033 | **0.225** | **0.177** |

ROMIO's collective reads are slower here than they were with IOR itself (0.50 and 0.31 s), and against those figures segments and the cluster miss too.
An open, a sync and a close still cost about 45 ms more than ROMIO's in segments, and 75 ms on a cluster, so the shortest programs miss.
