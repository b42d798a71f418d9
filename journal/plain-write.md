# A save in the time of a plain write

Four changes went in together: [aggregators in the job](aggregators-in-the-job.md), [gathering](gathering.md),
[shared windows](shared-windows.md), and [less waiting for lost servers](lost-and-slow-servers.md). We measured them, found out what was
idle, changed that, and measured again.

## On many machines

64 GB from 512 ranks on 32 two-core virtual machines, to 48 one-core servers. The machines' speeds differ, and their network runs through tunnels
on their own cores. The build is `346854a`, less its changes for folders, with the default 16+2. 0.2.0 had 8+1, and an aggregator on every node.
A run is two saves and a restart, with every byte checked. The rows ran in turn, three times ([every call](results/machines/plain-write-2.txt)).

| seconds | first save | `plain` | ratios | second save | `plain` | ratios | 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cirrus-9, shuffled | 8.8-9.3 | 8.1-8.8 | 1.01, 1.13, 1.09 | 8.6-8.7 | 7.5-7.6 | 1.15, 1.16, 1.14 | 14.6-15.6 |
| Cirrus-9, in order | 8.9-9.4 | 7.9-8.4 | 1.12, 1.07, 1.13 | 8.1-8.5 | 7.2-7.6 | 1.15, 1.16, 1.07 | 12.9-13.1, one run |
| records | 8.6-9.2 | 7.9-8.4 | 1.08, 1.10, 1.09 | 8.2-8.7 | 7.5-7.6 | 1.09, 1.13, 1.16 | not run |
| holes | 9.0-9.4 | 7.9-8.5 | 1.13, 1.06, 1.14 | 8.6-8.9 | 7.4-7.6 | 1.17, 1.17, 1.16 | not run |
| shuffled, an aggregator on every second node, two runs | 17.7, 18.1 | | | 17.4, 19.3 | | | 21.5-22.3 |
| skewed, 8 GB | 6.8-7.0 | | | 6.4-6.9 | | | 9.0-10.2 |
| tiny pieces, 1 GB | 3.3, 3.4, 4.3 | | | 1.4-2.1 | | | 2.9-3.2, then 1.3-1.7 |

| target | reached | |
| --- | --- | --- |
| 1.15 times `plain`, first saves | 1.01 to 1.14 | met |
| the same, later saves | medians of 1.15, 1.15 and 1.13, and 1.17 with holes | on the line; **missed** with holes |
| on every second node, 0.65 of 0.2.0's time | 0.79 to 0.87 | **missed** |
| wire 1.2, and 1.7 on every second node | 1.14, and 1.65 | met |
| 0.8 processor seconds a GB on the nodes | 1.0 to 1.3, where `plain` takes 0.7 to 0.8 and 0.2.0 3.2 to 3.5 | **missed** |
| skew no slower than 0.2.0 | 0.7 | met |
| tiny pieces no slower | medians of 1.06 at first and 1.17 later; the later ranges overlap | **missed** |
| restart on the same grid, 1.2 times `plain`'s | 0.91 to 1.14 | met |
| restart on another grid, 1.25 times 0.2.0's | 1.04 to 1.08; on every second node 1.1 to 1.2 | met |
| `sheaf export`, 1.25 times 0.2.0's | 1.01 to 1.02, of 8 GB | met |
| a lost server adds 6 s | 1.8 and 4.9 s for a loss of power, 3.4 s for a cut | met |
| a disk of 5 MiB/s adds 1 s | 0.8 s if it is slow from the start; if it turns slow in mid-save, 5.4 s then, and 0.2 to 1.0 s now | met |

The last two are one series of 16 GB saves to 16 servers, where a healthy save took 6.3 to 6.6 s. The disk that turned slow led to
[one more change](lost-and-slow-servers.md#a-disk-that-turns-slow-in-mid-save).

**The servers were the limit, for `plain` too.** In the median they were 96 to 100% busy, and the nodes 45 to 50%. So these ratios say that
Sheaf keeps 48 servers full, and not that it would keep 100 full. With 0.2.0 the nodes were the limit, at 80 to 88%.

**The processor's time** is mostly the kernel's, for sending, which `plain` pays too. Sheaf adds one copy into the window, the lists and the
checksums. Even without the copy it would be at `plain`'s 0.75.

## What the first measurement showed, and what came of it

[That one](results/machines/plain-write.jsonl) had 45 servers, 8+1, and mostly one run a row. The trials in this section are one or two runs
each, on the machines of the final series, and their reports were lost with those.

| | then | what we thought | what it was | now |
| --- | --- | --- | --- | --- |
| shuffled ranks | 1.2 to 1.3 times `plain` | a tail of pinned cells, which stealing or more windows would shorten | Holding back the nodes that lead, 16 cells a node, and more windows all gave 8.5 to 8.6 s, as did no change. On these machines the long tail did not recur, and we do not know what it was | 1.15 |
| every second node | 23 to 33 s | many aggregators pull from one node at once | That. Each node's cells now go to one aggregator, which takes them in turn with its own node's: 17.1 to 17.4 s with 8+1. With 16+2 only two windows fitted in what a node lends, which gave 22.5 s, so it now lends four | 17.4 to 19.3 s |
| skew | 10% slower than 0.2.0 | the exchange relieves a heavy node | A heavy node must send its bytes either way. [Gathering](gathering.md#where-the-line-is) took 8.2 s and the exchange 11.0 | 30% faster |
| a 2% update | a third to a half slower | indexes, or the commit's second sync | Neither. A gathered band looked stale as soon as it was written, so compaction began at once: 70.7 MB read for each update, against 58.1 | [below](#on-one-machine) |

**Why every second node stops at 0.8.** A node with an aggregator receives its neighbour's 2 GB and sends 4.5, and is 95% busy. These
nodes move 400 to 500 MB/s, so that alone is 13 to 16 s, where the target is 14.4. In 0.2.0 it moved 10.3 GB, so the bytes fell to 0.63
and the time did not quite follow. What is left is its own node's bytes, which reach a separate process through a socket.

## The trade-offs

| shuffled, later saves | seconds | nodes' processor, s/GB | |
| --- | --- | --- | --- |
| local sockets, 8+1 | 10.6 | 1.65 | first measurement |
| shared windows, 8+1 | 9.1-10.7 | 1.0 | first measurement |
| shared windows, 8+1 | 8.4-8.5 | 1.05 | final series |
| shared windows, 16+2 | 8.6-8.7 | 1.0 | final series |

Shared windows save two fifths of the processor's time, which hardly shows while the servers are the limit. Sockets stay for machines that cannot
share memory. **Ranks that send their own stripes were not built.** `plain` is that design with nothing to gather, so it bounds the gain at
13% of the time, and it would need a connection from every rank to every server. 16+2 costs 2%, and [is now the default](parity-width.md) on large clusters.

## On one machine

32 quiet cores and one disk, 32 ranks on 8 nodes, 10 servers. 0.2.0 and `758d8ea` ran alternately, three times each.
Milliseconds: each run's median of the saves after the first ([all](results/one-machine.txt)).

| | 0.2.0 | now, 8 separate aggregators | now, in the job | that, as a share of `plain`'s speed |
| --- | --- | --- | --- | --- |
| Cirrus-9, 2 GB | 964, 1,132, 1,432 | 1,176, 1,089, 1,118 | 1,040, 1,021, 1,152 | 92, 99, 87% |
| records | 987, 1,109, 1,185 | 1,139, 1,125, 1,157 | 1,107, 1,059, 1,088 | 98, 88, 91% |
| holes | 1,086, 1,184, 1,304 | 1,159, 1,092, 1,175 | 1,072, 1,130, 1,088 | 95, 88, 90% |
| skewed | 1,237, 1,137, 1,300 | 1,029, 1,054, 1,043 | 1,065, 1,090, 1,130 | 90, 89, 94% |
| Cirrus-9's restart on another grid | 718, 753, 787 | 814, 793, 798 | 733, 751, 825 | |
| tiny pieces, 128 MB, the first save | 442, 372, 427 | 370, 378, 337 | 352, 355, 368 | |
| and later ones | 173, 174, 197 | 186, 183, 183 | 226, 217, 193 | |
| 8 MB | 26, 23, 25 | 27, 28, 28 | 27, 27, 29 | |
| 2% of 1 GB | 97, 104, 111 | 92, 98, 101 | 104, 102, 104 | |

In the job, large pieces reach 90 to 92% of `plain` in the median, against an aim of 90. With separate aggregators they reach 83 to 96%.
The disk is the limit for all of them. The 2% update, which had fallen behind by a third to a half, is level again.

**Two rows are behind 0.2.0.** A small save takes 2 to 3 ms longer, probably for the commit's copy on the servers, which 0.2.0 did not make. And
in the job, later saves of tiny pieces take a quarter longer, while the first is faster.
