# Sharing a server's disk between jobs

## The problem

Thirty jobs that each save 1 MB took up to 6.4 s beside one large save, and 9 s beside a restart. The delay followed the disks' rate.
Writes waited in one line behind all that the large job had sent, and reads were given to the disk 32 at a time. A small save is about ten
steps, most of them no stripe at all: two copies of the catalog, trailers, syncs, and the reads of a confirmation. Each waited for all that
the disk had been given.

## The rules

They are in `server/disk_queue.rs`.

1. **Attempts take turns**, a request at a time. A short request of an attempt that has no other does not wait.
2. **Reads have a depth too**, by the rule for writes. That replaces the rule that gave writes as many places as there were reads.
3. **For 2 s after a job comes to a disk that another is using, the least depth is one stripe**, and not four. A disk that is quick keeps its depth.
4. **At that depth, the next stripe waits up to 25 ms for other work to end.** One step is several calls to the disk, and a stripe
   used to slip in between each two.

| option | why not |
| --- | --- |
| a least depth of one, always | Only reasoned about. A lone job would leave a slow disk idle between stripes |
| one lane for reads and writes | Only reasoned about. Writes that hang would stop the reads of a disk that can still be read |
| no stripe at all while other work is at the disk | Only reasoned about. With real syncs, a few busy small jobs would stop a large one |
| priority for control work in Sheaf's own queue | The wait is in the disk's queue, which Sheaf cannot reorder |

Two budgets are shared as well. Memory for reads goes to the job that holds least, and bulk data of under 128 KiB takes turns with longer.
The second matters only with more nodes than these runs had, and was not measured.

## Figures

`bench/yardsticks/crowd/small_jobs.py`: 24 servers with disks of 20 MB/s, and a large job of 2.4 GB on 12 nodes. Seconds, one run each, on a busy machine.

| | load | beside saves: median; 99% | the large save | beside a restart: median; 99% | the restart |
| --- | ---: | --- | ---: | --- | ---: |
| before | 170 | 1.93; 6.44 | 13.1, 7.7 | 3.57; 8.95 | 6.0 |
| rules 1 to 3 | 55 | 1.04; 1.32 | 6.7, 6.5 | 0.77; 1.31 | 6.0 |
| all four, with priority for the processors | 100 | **0.42; 0.61** | 7.2 | 0.39; 0.56 | 6.2 |
| all four, starved of processors: 1.10; 2.76 with no large job | 170 | 1.50; 6.23 | 9.9, 9.7 | 0.67; 1.39 | 7.0 |

The disks alone need 5.6 s for the large save. It is slower with rule 4 because the small jobs then get more done. No real disk was tried.

## What is left

A read names only the attempt that wrote it, so two jobs that read one checkpoint share one turn.
