# A restart reads each byte where it is wanted

## The problem

At a sixteenth of Cirrus-9, a [scattered](scattering.md) restart took four times as long as `bare`, with nothing busy. There were two rounds, each with a tail of 45 s,
since a task had 1.3 GB. A node carried three bytes for each that it restored, although ranks were placed in order, and two cores move only about 270 MB/s through those machines' tunnels.
So the roofline there is 29 s for a node that only reads, 49 s if it exchanges 35% of its bytes, and 87 s if it exchanges all. The servers need about 65 s.

## What was built

| change | why | what it gains |
| --- | --- | --- |
| a survey, and placing by it | the reader was any node | in order, bytes between nodes fall from 1.00 to 0.23 |
| five pages of 4 MiB a node, in place of one of 8 | two thirds of the pages' memory was kept for failed keepers. A failed keeper's pages now go to five different nodes, so one spare page will do | by the planner, Cirrus-9 has one round |
| tasks from an eighth of a share down to a sixty-fourth | the tail was a whole task | not timed by itself |
| a link to any node that has had a MiB in shares of 16 KiB | a link costs 1.5 ms, about as much as relaying a MiB. Only 16 nodes could be partners | shuffled on 48 readers, bytes between nodes fall from 1.35 to 1.16 |
| letters for nodes, and one request a rank for each batch, out of slots | each letter crossed a rank's socket | not timed by itself |
| long runs are sent from where they lie, several messages at once | one message of 0.5 MB at a time, at 10 ms each, is 50 MB/s a peer | not timed by itself |
| scattering where over 16 nodes want one cell | a transposed restart dialled every node | on 48 readers, 25 dials a node in place of 48, for 1.5 bytes between nodes in place of 1.0 |
| a third node as a spare relay, and a letter that tells of a cut | the two ends of a cut link could finish no task | see below |

## Measured

One 32-core machine played all nodes, at loads of 100 to 300, with a folder in memory. Each figure is **one run**, and every byte was checked. Trust the counts, and not the seconds.
The old code is 09a346f2. The new is from before lists were kept as repeats. Where there are two figures, they are a job's first restart and its second, which dials nothing.

| 64 nodes save 16 MB each, and about 48 read | bytes between nodes: old; new | processor s a GB, old | new |
| --- | ---: | ---: | ---: |
| in order | 1.00; 0.23 | 6.7; 3.7 | 1.9; 1.3 |
| shuffled | 1.35; 1.16 | 7.3; 4.8 | 10.1; 4.5 |
| transposed | 0.99; 1.52 | 7.6; 4.9 | 9.5; 4.6 |
| 1 KB in turn | 1.51; 1.50 | 8.5; 6.7 | 10.9; 7.2 |

| | old | new | aim |
| --- | ---: | ---: | ---: |
| 256 nodes of 8 MB, in order: bytes between nodes | 1.00 | 0.21 | 0.35 |
| their processor s a GB | 9.8; 4.5 | 4.5; 1.7 | |
| the same nodes, transposed: dials a node | 192 | 27 | 44 |
| their processor s a GB, which relays make worse once all is dialled | 41; 15 | 22; 21 | |
| 20 nodes of 4 ranks, pieces of 1 KB in turn: processor s a GB | 7.0; 5.0 | 6.6; 4.5 | 3 |
| 24 nodes of 64 MB, and readers held to 4 MB/s: time over the floor, in turn; in order | 1.10; 1.16 | 1.11; 1.14 | 1.15 |

**So only a restart in order, and a wide transposed one, have become cheaper on one machine.** With so little for each node, a first restart in which bytes go everywhere costs a quarter to two fifths more than it did.
That was not profiled. The likely cause is the first touch of slots, whose pages are small, in the leader and again in its rank. Pieces of 1 KB miss their aim, and leaders still have four fifths of that time.

### On an idle machine

5ba9d2ef and 55368eb4 ran in turn, three times each, as release builds. So these have every change between the two. `sheaf bench` gathered 4 GB from 24 nodes of 8 ranks on 19 servers, and restarted twice in each run.

| range of six restarts | 5ba9d2ef | 55368eb4 |
| --- | ---: | ---: |
| shuffled: seconds | 1.69 to 2.22 | 1.55 to 1.67 |
| the ranks' processor seconds | 30 to 41 | 19 to 20 |
| bytes between nodes | 1.04 to 1.08 | 0.76 to 0.77 |
| a node's peak, MiB | 257 to 266 | 186 to 206 |
| in order, which exchanges nothing at this size: seconds | 1.20 to 1.45 | 1.30 to 1.61 |
| the same through 12 separate aggregators | 1.28 to 1.66 | 1.38 to 1.64 |

The slower restart of `bench/scripts/rig.py` is [still there](processor-time.md): 0.98 to 1.15 s against 1.32 to 1.83, leaving out each job's first. Its two nodes are not scattered to.
All of it is in the transfer, with no revoked grant and no byte read twice. It [waits in TCP](processor-time.md#the-slower-restart-waits-in-tcp).

### On machines

At a sixteenth of Cirrus-9, in order, one run of 9688b72b took 76.7 s, which is 1.52 times `bare`. It had taken 215.6. The servers were 85% busy, and are now the limit.
Only 0.021 of the bytes crossed between nodes, so that pair of grids is a kind one. Of the reads, 8.8% were given up with no fault, and the servers sent 270 GB for 250. That is the next thing to mend.

## A cut link

The simulator's `cut-link` cuts two of nine nodes apart for good, before a restart or within it. The aim is 5 s more, and a link's silence is 4 s.

| | seeds of 100 over the aim | worst |
| --- | ---: | ---: |
| other ways, and no message for a peer that is known to be down | 22 | 12 s |
| the node that finds the cut tells the other end, and both fail what they have queued | 11 | 8 s |

Each direction is a connection of its own, and each was waited for in turn. In the eleven that are left the cut came before the call. They are probably the pairs of a deputy and its member,
for which the root's introduction waits first. Racing that introduction would have the root dial every node where first contact is slow, so it was left.

## What was set aside

| option | why not |
| --- | --- |
| choosing ranges where runs are long (7e268431) | it was only a stopgap. By ranges, 0.88 of the bytes still cross between nodes |
| routes for every piece first, held by the readers | they take as much memory a piece as pages do, and the promise leaves about 4 bytes |
| pages as varints | their size must be bounded beforehand, which leaves 1.6 times as many pieces. 16 TB in pieces of 1 KB would still have rounds |
| no barrier between rounds | a node that is a third faster runs rounds ahead, and keepers would merge pages again and again |
| merging a node's ranks in the pages | its leader would have to split every letter again, with an index of its own |
| scattering from few writers too | 4 nodes read by 3: 3.2 processor s a GB against 2.6 by ranges at 1 KB, and 1.8 against 2.2 at 64 KB. It does not win, so ranges stay for them |

So offers remain, and so do rounds above about 1.2 million pieces a node. Ranges remain for few nodes, small reads, tiny pieces, fills and MPI-IO.

## Wrong guesses

- That a survey is always worth its price. It reads every index again, which broke the test that each byte is read once. Three probes now decide whether there is anything to gain.
- That offers were the cost. An entry of Cirrus-9 makes one or two, and they only have to be made before the window has its memory.

## Not measured

1,024 nodes, 256 shuffled or in turn, 128 ranks a node, and one node beside ADIOS2.
