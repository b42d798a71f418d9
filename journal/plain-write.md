# A save in the time of a plain write

Four changes went in together: [aggregators in the job](aggregators-in-the-job.md), [gathering](gathering.md),
[shared windows](shared-windows.md), and [less waiting for lost servers](lost-and-slow-servers.md). This is their first
measurement, and it is not the last word: several targets are missed, and most rows have only one run.

## On many machines

64 GB from 512 ranks on 32 two-core virtual machines, to 48 one-core servers, of which 45 were up. The machines' speeds differ, and their
network runs through tunnels on their own cores. The build had all four changes, but not the later one for silent nodes. 0.2.0 had an
aggregator on every node. Each run is two or three saves and a restart, with every byte checked ([raw](results/machines/plain-write.jsonl)).

| seconds | runs | first save | later saves | `plain` | over `plain` | 0.2.0 |
| --- | ---: | --- | --- | --- | --- | --- |
| Cirrus-9, shuffled | 3 | 9.9-10.8 | 9.1-10.4 | 7.7-10.4 | 1.16, 1.31, 1.01 | 16.6-18.7 |
| the same, without `plain` beside it | 1 | 11.8 | 10.7 | | | |
| Cirrus-9, in order | 1 | 8.5 | 7.9 | 7.6-7.8 | 1.07 | 14.4-14.9 |
| the same, without `plain` beside it | 1 | 10.4 | 10.7 | | | |
| records | 1 | 8.8 | 8.2 | 7.9 | 1.08 | |
| holes | 1 | 8.7 | 8.3 | 7.8-7.9 | 1.08 | |
| shuffled, an aggregator on every second node | 1 | 23.2 | 33.0 | | | 26.8-27.5 |
| skewed, 8 GB | 1 | 13.2 | 13.5 | | | 12.0-12.1 |
| tiny pieces, 1 GB | 1 | 3.1 | 1.5 | | | 2.8, then 1.4 |

The ratios are of each run's medians. The 1.01 flatters us, because `plain` had a bad run.

| target | reached | |
| --- | --- | --- |
| 1.15 times `plain` | 1.07 to 1.08 in order, on records and on holes; 1.2 to 1.3 shuffled, against `plain`'s usual 7.8 s | **missed** for shuffled |
| on every second node, 0.65 of 0.2.0's time | 0.84 and 1.23 | **missed** |
| wire 1.2, and 1.7 on every second node | 1.13 to 1.14, and 1.62 | met |
| 0.8 processor seconds a GB on the nodes | 1.0 to 1.4, where `plain` takes 0.7 and 0.2.0 3.1 to 3.5 | **missed** |
| skew and tiny pieces no slower | 10 to 12% slower, and 7 to 11% | **missed** |
| restart on the same grid, 1.2 times `plain`'s | 0.99 to 1.06 | met |
| restart on another grid, 1.25 times 0.2.0's | 1.05 shuffled, 1.19 in order | met |
| `sheaf export`, 1.25 times 0.2.0's | | not measured |
| a lost server adds 6 s | 2.0 s for each of two power losses, 3.2 s for a cut | met |
| a disk of 5 MiB/s adds 1 s | 0.6 to 0.8 s | met |

The last two are 16 GB to 16 servers, of which 15 were up, where a healthy save took 5.5 to 6.4 s.

**The servers were the limit, for `plain` too.** They were 95 to 100% busy, and the nodes 40 to 60%. So these ratios say that
Sheaf keeps 45 servers full, and not that it would keep 100 full. With 0.2.0 the nodes were the limit, at 80 to 88%.

**What is lost on shuffled ranks is a tail.** For seven seconds the servers are as busy as with `plain`. Then nearly all nodes are
done, and for two seconds more a few work alone. Their cells are pinned, so nobody helps. `plain` has such a tail too, of about one
second. We do not know why it is longer when shuffled. To try: stealing near the end, and more windows for a node that is behind.

**With separate aggregators both sides are idle.** For the first five seconds the nodes that have none do nothing, since each aggregator
begins with its own node's cells. Then both sides run at a third, and for the last ten seconds about one node works alone. We suspect the order
of the cells, which sends many aggregators to one node at once, and the four windows that a node lends to others.

## The trade-offs

| shuffled, later saves | seconds | nodes' processor, s/GB |
| --- | --- | --- |
| 8+1, shared windows | 9.1-10.7 | 1.0 |
| 8+1, local sockets | 10.6 | 1.65 |
| 16+2, shared windows, two runs | 8.9-9.5 | 0.95 |

Shared windows save two fifths of the processor's time, which hardly shows while the servers are the limit. Ranks that send their own
stripes were not built. **16+2 costs nothing here**, and had a shorter tail. It is not yet the default on large clusters, because the small
aggregators of MPI-IO and of repair have not been measured with it.

## On one machine

32 quiet cores and one disk, 32 ranks on 8 nodes, 10 servers. 0.2.0 and the new build ran alternately, three times each.
Milliseconds: each run's median of the saves after the first.

| | 0.2.0 | now, 8 separate aggregators | now, in the job |
| --- | --- | --- | --- |
| Cirrus-9, 2 GB | 1,011, 1,381, 1,359 | 1,283, 1,197, 1,260 | 1,032, 1,175, 1,097 |
| its restart on another grid | 912, 949, 891 | 890, 1,051, 945 | 889, 882, 850 |
| `plain`, 2 GB | 859, 1,033, 1,171 | 984, 963, 1,135 | |
| skewed, 2 GB | 1,285, 1,385, 1,407 | 1,288, 1,274, 1,467 | 1,222, 1,395, 1,347 |
| tiny pieces, 128 MB | 193, 211, 231 | 211, 221, 228 | 216, 243, 242 |
| 8 MB | 26, 30, 27 | 31, 29, 30 | 30, 28, 30 |
| 2% of 1 GB | 84, 83, 79 | 102, 112, 114 | 144, 120, 112 |

In the job, large pieces reach 95, 82 and 103% of `plain`, against an aim of 90. With separate aggregators they reach 77 to 90%.
**A 2% update has fallen behind 0.2.0, by a third to a half**, and a small save by about 3 ms. The suspects are updates over a gathered
layer, whose folds open an index for every node, and the commit's second sync on the servers. Neither has been shown.
