# Collective writes stay with their ranks

## The problem

An unchanged HDF5 program with 400 datasets of 250 KB took 75 to 90 times as long with a stored file as with ROMIO. A collective write must be
visible when it returns. Above 256 KiB that meant a segment from each rank, a manifest and a record, each synced. A file of 2 GB took 1.8 times as long,
because its large calls were saves whose bytes all went through the leader's one core.

Writes had been deferred once, and [that lost writes](bugs/deferred-collective-writes.md): a rank that published alone could not order its bytes against those
that others still had.

## The options

Only the last was built. The second was tried earlier, and the others were ruled out by reasoning.

| option | verdict |
| --- | --- |
| defer again, with rules of order | a rank cannot read what another has yet to store, which row 140 promises |
| let the layer's ranks offer their cores, and allow strands over old layers | 2,372 to 442 ms for 2 GB in a trial, outside the limit on memory. Each variable is still a save, so it does nothing for 400 |
| write at once, and only put off the sync | NFS shows other nodes nothing that is unsynced, and each variable is a tiny entry |
| a claim for each rank's part, as for HDF5's independent writes | rows interleave, so all claims meet, and rank 0 would keep one for each rank and call |
| **make them a part of the overlay** | its rules of order exist and are tested |

The overlay is a set of published writes that any one rank may add to the draft, once, under a generation that the revision records. Held writes differ only in where
the bytes are. So the one new step is to collect the other ranks' segments: through MPI in a collective call, and otherwise from a thread of each rank.
That thread takes only the lock of the held part, so the rank that asks may keep the file's.

- Held calls never overlap each other, and the overlay's small writes lie over them. A call that would break that stores the overlay first, at the old cost.
- The first 256 KiB of small writes are still copied to all ranks. So a program that reads back each small write pays one revision for 256 KiB at most.
- All of a generation goes into one revision, although a revision otherwise adds at most 32 layers.
- A call that lies 8 MiB from the last begins new segments. Otherwise a time step of several variables would put a layer for each rank over the whole file.
- Memory is what independent writes have already: the buffer of 1 MiB for all files, and the rank's allowance for windows.

A rank's read used to be cut into windows that span 1 MiB of the file, of which it may own a thirty-second. A window now has 1 MiB of wanted bytes, and is halved
while the indexes say that it would fetch more. A large collective read in a folder is made that way if each rank's first window fetches at most three times its bytes.

## What went wrong

The first version left a segment's index as large as for independent writes. Eight ranks' tiny pieces then made a file that no rank could read by itself, and 400 such files
took 575 MB in `stored/many_open_files_exceed_the_memory_limit`. Held segments now end sooner, so that all ranks' indexes at one offset stay under that limit.
That left 166 MB of the 160 allowed, since each tiny read now fetched a block from each of eight layers. A heap profile showed no leak, but much turnover of those blocks.
So a small write whose runs average 16 bytes or less goes to the overlay as before, which joins them. **Many variables of such runs still cost a revision for each 512 KiB.**
