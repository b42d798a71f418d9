# Strands: every waiting rank's core works

## The problem

Launchers bind each rank to a core, and a leader's threads inherit that of their rank. All of a node's checksums, parity and writing were done there.
Sixteen bound ranks saved 1.8 GB/s to memory, where a file for each rank takes 21.9. Free to use all cores, the leader reached 4.8, and four times
the threads gave 4.9. A probe in which each rank packed, summed and wrote its own rows reached 0.96 of the limit with a buffer of 1 MiB, and 0.75 with 8.

## The options

| | for | against |
| --- | --- | --- |
| **Ranks write their own bytes** | a byte never leaves its core; one message a rank; a file's lock has one user | a file or more for each rank; indexes interleave more finely; more links to servers |
| **Ranks are aggregators for each other**, through shared windows | any order on storage; reads nothing twice | a byte crosses cores; a message for each rank and window; a core needs 8 MiB to be busy |
| Ranks copy from each other's buffers with `process_vm_readv` | no messages | a paused rank could touch a buffer after its call. Not built |

The first is used for saves and for restarts on the same grid, and is called a *strand*. The second is used for every other restart from a folder, where a rank is
said to *fill* a window. Both read, so they can be compared there: see `segments` and `flat` below. The second was not built for saves. Only `flat` would use
it, and its writers share one file's lock. Filling has since been replaced by [the leader's own threads](leader-on-all-cores.md).

Letting each rank read for itself on another grid was rejected on paper. A checksum covers 64 KiB, so with rows of 8 KB dealt in turn every rank would read every byte.

## How it fits

**Nothing stored is new.** A band could already have many segments with one owner. A rank's segments are found by their hulls and totals, and the rank
then compares each entry with its own pieces. So 3f5e5dc8's format holds them, and the manifest has no line for a rank.

**A strand is part of its node's task.** The coordinator sees one task a node. A strand writes under that epoch and is withdrawn with it, so fencing is as it was.
Any error of a strand only sends that rank's bytes the old way, which then meets the same trouble or does not. So there is one set of errors and retries.

**A stuck storage target** holds up one file for good. Granting the whole task again would make dozens of new files, of which one is likely to be stuck too. So only that rank's
bytes are written again, once its strand has taken four times as long as the slowest that has ended, or has copied nothing for 10 s.

**One band.** With the usual eight, a rank would have eight files. The price is that a rival, or a task that is granted again, repeats all of a node's bytes, and
that later partial saves free a strand's segment only once they have compacted all its hull.

**Overlaps.** The aggregator used to find those within a node as it merged the lists. Checks now cover ranges of one node too, unless the fingerprints make them needless.

**Memory.** The leader reserves a strand's windows from its aggregator's 128 MiB. Windows are halved until all strands fit: on servers stripes have 1 MiB up to 16 strands,
512 KiB up to 32, and 256 KiB beyond. The first version stopped at 512 KiB and let strands take turns, kept 16 windows on their way however few the ranks, and let the
leader's own strand add to its idle buffers. `sheaf bench`, which adds up each process's peak, then found 395 MB against a limit of 393 in an unoptimised build. All three were changed.

**At 8,192 ranks** there would be as many files, twice today's, and a reader by ranges would open 8,192 indexes in each task. So a save has at most 1,024 strands, and
4 for each server. That was 32 at first, by the memory of their links. But on real machines, 20 strands for each saturated server sent 31% of all
stripes twice, and a save took 91 s against 54 without strands. A larger job still saves through its leaders. Its storage is more often the limit, but on a large Lustre it is not.

**In the background** a rank offers no core, and only copies as before. That leaves the leader's core with the whole save. A model in lockstep may well lose less if
every core gives a sixteenth. That was not measured.

## What each step gave

Sixteen bound ranks, 4.3 GB, in memory, on 32 virtual cores of an EPYC. GB/s. A file for each rank writes 19.6 to 22.0 and reads 16.5 to 17.1.

| | save | restart |
| --- | ---: | ---: |
| before | 1.8 | 2.4 |
| strands, each window handed to a blocking thread: 1 MiB; 512 KiB; 256 KiB | 15.6; 15.8; 14.3 | 5.5; 5.3; 5.4 |
| the same with free ranks, 1 MiB | 11.4 | 10.8 |
| one thread for all steps, expiry on all cores, both censuses kept: 512 KiB; 256 KiB | 17.3; 16.8 | 12.6; 12.6 |
| the same with free ranks, 512 KiB | 16.3 | 11.8 |

- **The restart of 5 GB/s was a surprise.** The checkpoint that had just expired was being unlinked by eight threads on the leader's one core. Planning took 0.18 s, and
  the leader's own strand 0.59 s. Each unlink now moves to the core of another rank. Free ranks never had this trouble, and their rows show the other two steps alone.
- **Handing a window to another thread** costs little on one core. A free rank's two threads run on two, and the bytes cross between their caches.
- **The census** took 19 ms of a save of 283, because a load in between had replaced it. A job that only saves never paid that, and a job's first call still does.
- On a disk, windows of 8 MiB gave 4.3 GB/s, and one of 4, two of 4 or four of 2 gave 4.0 to 4.1. Each was 0.94 to 0.97 of a file for each rank in the same run.

**Servers**, where `bare` gives 11.9 to 13.0:

| a strand's windows | 1 of 8 MiB | 2 of 8 | 2 of 4 | 4 of 2 |
| --- | ---: | ---: | ---: | ---: |
| save | 5.5 (3.9 on a cold machine) | 6.4 | 6.5 | 6.1 |
| restart | 6.8 to 7.4 | 7.6 | 7.8 | 7.2 |

One whole group was kept. Two do not fit in the budget, and halving stripes doubles the requests to servers, which are the limit of most clusters. In a profile of saves and
restarts together, the ranks spend 0.41 s a GB on their own copy, 0.31 on the kernel's and 0.19 on checksums. The servers spend 0.44 on their sockets' and files' copies in
`copy_to_iter` and `copy_from_iter`, 0.36 in the scheduler and its locks and 0.25 on checksums. A group of 9 MiB does not stay in a core's cache on either side. Sending a stripe at a time,
with parity summed as it goes, would mend the ranks' half. It was not built, since a late stripe would then have to be packed again.

**Stores past the cache** in a restart gave 15.4, 16.3 and 14.5 GB/s, against 10.9, 13.2 and 12.6 without. An ordinary store first fetches the line that it overwrites.

**Filling** gave a `flat` restart 7.1 GB/s with nine windows on their way, and 7.9 to 8.5 with fifteen, though on a smaller file. The guess had been 10. That is half of what
strands reach, which settles the choice where both are possible. The likely limit is the leader's one core, which sends 17 requests a window. It was not profiled.

## In turn with 3f5e5dc8

Three runs of each, in memory, built without link-time optimisation. The second run of the new code lost 86 processor seconds to its host. GB/s, each the median of three rounds.

| | save, before | after | restart, before | after |
| --- | --- | --- | --- | --- |
| a file for each rank | | 22.6, 21.2, 20.5 | | 16.3, 16.5, 16.3 |
| `segments`, 16 bound ranks | 1.4, 1.8, 1.6 | 18.4, 17.2, 17.1 | 2.1, 2.3, 2.0 | 15.4, 16.3, 14.5 |
| free | | 14.3, 17.7, 16.5 | | 10.3, 15.1, 14.8 |
| on two cores | 1.4, 1.5, 1.4 | 2.9, 2.5, 3.0 | 2.0, 2.2, 1.9 | 2.7, 3.3, 3.3 |
| 128 ranks on 32 | 1.0, 1.1, 1.2 | 13.3, 15.3, 14.0 | 1.3, 1.3, 1.5 | 11.2, 11.7, 12.5 |
| `flat`, bound | 1.6, 1.7, 1.7 | 1.6, 1.7, 1.7 | 1.9, 2.1, 2.0 | 8.2, 8.5, 7.9 |
| servers, bound | 1.3, 1.5, 1.5 | 6.2, 4.1, 6.4 | 2.4, 2.7, 2.7 | 8.2, 5.3, 8.4 |
| 16 ranks on two cores | 1.7, 1.8, 1.9 | 2.4, 2.0, 2.2 | 2.5, 2.6, 2.8 | 2.7, 2.3, 2.7 |

The old code had 64 MiB a rank in the rows for `segments` and servers, bound, and the new 256. Next, `sheaf bench` with 16 free ranks and 600 MB: the second save, and the
job's first restart, which is on another grid. Milliseconds.

| | save, before | after | restart, before | after |
| --- | --- | --- | --- | --- |
| `segments`: `cirrus` | 139, 125, 143 | 47, 56, 45 | 97, 91, 91 | **128, 159, 118** |
| `skewed` | 159, 125, 152 | 59, 78, 67 | 113, 102, 112 | **134, 239, 125** |
| `holes` | 153, 144, 153 | 45, 65, 46 | 153, 151, 147 | **190, 285, 178** |
| servers: `cirrus` | 194, 189, 183 | 132, 151, 129 | 147, 138, 209 | **190, 213, 182** |
| `skewed` | 184, 187, 191 | 171, 221, 182 | 130, 140, 151 | 138, 137, 130 |

**So free ranks restart a fifth to a third more slowly on another grid.** A window is no longer one run of a file, so its bytes are copied once more. And the restart now makes the
slots, which the save used to. On servers no rank fills windows, since each would need links to all servers and memory to rebuild stripes. So bound ranks lose there too, by an amount that was not measured.
The sum of a node's peaks of memory rose from 140 MB to 254 in those runs, because the ranks' peaks in a save are added to the leader's in a restart.

## Beside ADIOS2

`bench/yardsticks/peers`: 32 bound ranks and 4 GB. This is one run, of the first version of strands. Seconds.

| | a file a rank | ADIOS2 BP5, tuned | Sheaf |
| --- | ---: | ---: | ---: |
| in memory: save | 0.17 | 0.32 | 0.19 |
| restart; on another grid | 0.24; 0.14 | 0.32; 0.78 | 0.27; 0.56 |
| processor seconds a GB: save; restart | 1.21; 1.74 | 2.51; 2.31 | 1.25; 1.83 |
| extra MB: save; restart | 17; 5 | 513; 661 | 90; 87 |
| on a disk: save | 0.90 | 1.02 | 1.15 |
| restart; on another grid | 0.97; 1.62 | 1.34; 1.33 | 1.08; 1.66 |

In memory Sheaf takes 3 to 5% more processor time than a file for each rank, so the limit is now the kernel's copying and its pages. Why the save to a disk takes 1.28 times as long is not known.
