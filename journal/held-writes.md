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

Others found three more faults. We had met the first ourselves, and missed it because our way of running the tests dropped their status.

- **A folder never freed what held writes had overwritten** before the close, so eight passes took eight times the room. It keeps a rank's segments, since that rank may add them
  again after an error. A generation of the overlay is never added twice, so held segments now have serial numbers of their own, and are freed. A large write into what the draft has is added at once.
- **A read that could not collect the held writes failed the close**, although no byte was lost. That step now comes before any that moves the reader's own writes, and a holder keeps its buffer if it cannot get a window.
  A holder that cannot store its bytes for 25 s still loses them, as with independent writes. So does a sync or a collective read that fails.
- **Two servers that restarted in turn, within 3 s of a write, made it unreadable**, and a later compaction then lost the save. Its object was still open, and only a close rebuilds such parts.
  Independent writes have long had that fault, but a collective one was sealed before it returned. Now it is again: on servers, a call that has filled the buffer finishes its segment. That still makes no revision.

## Where it stands

`bench/yardsticks/ways` with HDF5 and 32 bound ranks, on an idle machine of 32 cores, at aa7d1ed0 without link-time optimisation. Milliseconds in memory: the median of three runs, and the range.
The old code was not run again. Its ratios are from an earlier series, at 5ba9d2ef. The changes were not timed apart.

| | ROMIO | `segments` | ratio | before | target |
| --- | --- | --- | --- | --- | --- |
| 2 GB: later save | 1,294 (1,286-1,424) | 213 (201-238) | 0.16 | 1.8 | 0.2 |
| restart | 855 (683-873) | 252 (212-300) | 0.29 | 1.6 | 0.4 |
| restart on 24 ranks | 592 (573-771) | 1,893 (1,820-1,958) | **3.2** | | |
| 400 variables: first save | 261 (247-340) | 385 (320-387) | **1.5** | 88 | 0.5 |
| later save | 245 (220-306) | 277 (237-301) | **1.1** | | 0.5 |
| restart | 217 (213-232) | 418 (371-471) | **1.9** | | |
| restart on 24 ranks | 185 (170-189) | 709 (626-772) | **3.8** | | |
| 8 MB: later save | 11 (8.5-12) | 41 (40-56) | **3.7** | 7 | 2 |
| restart | 11 (8.5-12) | 33 (30-36) | **3.0** | 4.4 | |
| 2 GB on a disk, one run: later save; restart | 1,113; 1,018 | 618; 738 | 0.56; 0.72 | 1.1 to 1.4 | 0.6 |

In `flat`, 2 GB took 891 (865-959) to save and 1,624 (1,474-2,090) to restart, and 400 variables 331 (273-348) and 375 (370-455).

After the fixes, da1aa088 and 05834364 ran in turn, in `segments`. These are all three runs. The host disturbed the third of each, and the old build's first was slow too.

| ms | ROMIO, in the new build's runs | da1aa088 | 05834364 |
| --- | --- | --- | --- |
| 2 GB: later save | 1,452; 1,373; 2,556 | 3,961; 2,526; 5,477 | 240; 229; 1,120 |
| restart | 862; 823; 2,098 | 3,906; 1,444; 5,231 | 248; 254; 883 |
| restart on 24 ranks | 778; 655; 858 | 2,910; **1,393**; 2,503 | 2,118; **1,947**; 3,112 |
| 400 variables: later save | 302; 253; 2,435 | not run | 296; 265; 852 |
| the same to ten servers on those cores | | not run | 781; 795; 1,208 |
| its restart; on 24 ranks | | not run | 1,183; 1,291; 11,529 and 2,725; 3,838; 6,373 |

So the save is 11 times as fast in the calmest pair. **In that pair the restart on other ranks takes 1.4 times as long as it did.**

**The misses.**

- **400 variables.** Of all cores' samples in a save, over 60% are Open MPI waiting, and no function of Sheaf's reaches 2%. By the code, a variable takes about ten reductions, and each waits for the rank
  with most rows. The open and the close add about 40 ms. Joining those reductions into two or three is the next step. HDF5's own share of the time was not measured.
- **Their restart** waits likewise. In a profile of eight ranks, Sheaf's own time went to walking lists of extents: each read compares its pieces with the index of every rank's layer.
- **8 MB** is the fixed cost of a draft. With four ranks, a trace has over 400 system calls on the folder in the open, 300 in the revision, and 1,100 from the commit to the next open. Nothing was tried there.
- **2 GB on another grid** went through the leader's one core, as did the restart in `flat`. The next section changes that.

The exchange and the read caches stay, since more than 64 ranks and tiny pieces still need them. Many variables on more than 64 ranks still cost a save each.

## A restart on another grid

The narrowest of the 24 readers has a fifth of the widest writer's rows, so it would fetch five times its bytes. One such rank sent the whole call to the aggregators, which in a folder are the leader's one core.
The leader then did over half of all the work, mostly copying, while the other ranks waited.

Reading only the wanted parts cannot help, since a checksum covers 64 KiB, which is more than a row. So such reads now use the exchange that tiny pieces had.
Each rank reads whole windows of its own domain, and hands out their bytes. Messages have 128 KiB, so it takes 1.25 MiB a rank, and needs no least number of pieces.

The change by itself was timed afterwards, in turn with 31ad1588 on an idle machine of 32 cores, with the `quick` profile. These are milliseconds for the 2 GB of `ways`, saved by HDF5 on 32 ranks, in all three runs.

| restart | before | after |
| --- | --- | --- |
| `segments` in memory, on 24 ranks | 1,851; 1,843; 1,873 | 694; 612; 660 |
| the same on the disk | 3,088; 2,552; 2,590 | 1,473; 1,448; 1,540 |
| `flat` in memory, on 32 ranks | 1,601; 1,554; 1,543 | 460; 532; 558 |
| on 24 | 1,507; 1,428; 1,489 | 436; 456; 464 |
| `flat` on the disk, on 32 ranks | 1,281; 1,238; 1,287 | 899; 892; 890 |
| on 24 | 1,388; 1,310; 1,363 | 965; 992; 975 |

The restart of `segments` on the same ranks took as long as before. The model below had promised 390 to 460 ms for the first row.

**The options were not timed on an idle machine.** The load was 100 to 170 on 32 cores, and the build was the optimised debug one. *Work* is milliseconds of `perf`'s samples outside MPI's waits and the scheduler,
the median of three restarts from memory. These are 500 MB of the case `large`, saved on 32 ranks and read on 24.

| | MB read | work of all ranks | of the busiest | ms under that load |
| --- | --- | --- | --- | --- |
| ROMIO | 500 | 574 | 322 | 568 to 1,455 |
| the aggregators, as before | 550 | 1,165 | 640 | 1,328 to 1,767 |
| every rank by itself | 1,373 | 2,006 | 147 | 1,230 to 1,449 |
| the exchange, reading ahead | 833 | 2,026 | 99 | 1,782 to 2,938 |
| **the exchange** | 766 | 1,834 | 95 | 2,204 to 3,065 |

- Every rank by itself needs no waiting, but reads 2.7 times the file, and 3.6 times in `flat`. On a local disk such reads bypass the page cache, so a slow one would have lost.
- Reading ahead is off. Its windows end where an entry does, which makes them tiny among interleaved layers: eight ranks read 909 MB for 252 MB of `columns`, and 273 without it.

Other shapes, before and after:

| | MB read | work of the busiest |
| --- | --- | --- |
| 500 MB in `flat`, on the same 32 ranks | 505; 506 | 503; 54 |
| 250 MB, saved on 24 ranks and read on 32 | 282; 372 | 328; 48 |
| 252 MB of `columns` through PnetCDF, 32 ranks and then 24 | 296; 537 | 454; 125 |

From a cold local disk, the two restarts of 250 MB, on 32 ranks and on 24, took 582 MB from the device together, and 522 before.

The ranks of an exchange wait for each other, so the busiest one's work is only a lower bound. **With several processes for each core, these restarts take 1.5 to 3 times as long as before.**
A model of the schedule, with 0.7 to 1.5 ms to load a window and 0.18 ms a MiB for each copy, gives 0.39 to 0.46 s for 2 GB on 24 idle cores, where 1.9 s was measured before.
For 8 or 16 ranks it gives 0.7 to 1.0 s. That is worth a few leaders at most, so jobs on several nodes keep the aggregators. So do servers.

**400 small variables** take neither route, and are as they were. On 24 ranks they read 2,066 MB for 100 MB. A rank needs a little of up to 16 layers, and its cache holds 16 blocks at most.
But copying is a small part of their profile, in which waiting and the search of extents lead.
