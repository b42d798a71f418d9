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
(`bindings/mpiio/src/draft/order.rs`). An independent *read* of such bytes cannot be helped, so the guide no longer says that others
see a collective write when it returns.

## Opens that MPI does not tie together

Ranks that each opened a file on `MPI_COMM_SELF` had a draft each, and all closes but the first failed. Putting the loser's
layers on the winner's checkpoint would have mended that, but not sync, barrier, sync; and a fold mixes a draft's own bytes with inherited
ones. So all opens of a job share one draft, named after the launcher's run and the file. Its record lists its members and its
base, and a commit moves the base on in the same swap. `SHEAF_JOB` is not used for the name, since it recurs after a crash. Nor is
a draft joined that is older than the process.
