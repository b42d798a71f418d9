# A leader on all cores, and an aggregator beside it

## The problem

[Strands](strands.md) use every core, but each has files, links and an index. So a save has at most 1,024. A larger job fell back on its leaders,
which a launcher binds to one core each. So did `flat` saves, separate aggregators, and restarts from servers on another grid.

## The options

| | files, links and indexes at 100,000 ranks | against |
| --- | --- | --- |
| A strand for each real core | one for each core, so as many as before on large nodes | bounds nothing |
| Strands that keep to a few servers, with one index for the node | files still grow with the ranks | a new kind of segment, and placement that is no longer even after a loss |
| **The leader's threads run on the waiting ranks' cores** | one set for each node, as without strands | a byte is copied on one core and summed on another |

The last was built. When the census finds four groups or more on a node, its leader's new tasks go to up to 16 threads. They may run on
the leader's cores, and on one of each waiting rank. The kernel keeps them within the job's cpuset. Under a limit on memory no thread is started.
On a node of two cores nothing changes, since the leader could already use both.

**It is a step down, and not the same speed.** Beyond 1,024 strands a node is as fast as its windows, as the figures below show.

**Fillers are gone.** They were a way to use the ranks' cores for one kind of restart, with a message, a route and a budget of their own. A thread of the leader now does
the same reads, and the ranks' readers no longer open the same files 15 times. Slabs get their pages side by side, where they took turns under a lock.

## An aggregator on the node

A separate aggregator got its own node's bytes over TCP. It now asks the leader for a slot, reads that with `pread` through `/proc`, and returns it.

| | against |
| --- | --- |
| Ranks fill the aggregator's slots | one job's ranks would map another's bytes, and a paused rank would cost the aggregator a slot for good |
| The aggregator maps the leader's slot, and writes from it | saves one more copy, but a late stripe keeps the slot, and a paused aggregator must cost the leader one for good |
| **The aggregator copies the slot** | one copy, where the socket made two |

The borrower only reads, so the leader may take the slot back after a second whatever has become of it. The answer to the return says whether it had, and the copy is used only if not.
A restart would need the aggregator to write to the slot, so its bytes still cross TCP. So do those of another user's job, at the price of one more message a window.

## What it gave

Medians of three runs, in turn with 3f5e5dc8, on 32 virtual cores of an EPYC.

**`large-node`**, GB/s, with the shipped profile. 16 ranks have 256 MiB each, and 32 with the old code.

| | save, 3f5e5dc8 | now | limit | restart, 3f5e5dc8 | now | limit |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `segments`, bound | 1.7 | 16.3 | 19.2 | 2.6 | 13.5 | 16.7 |
| free | 4.3 | 15.4 | 20.5 | 5.5 | 13.1 | 16.1 |
| `flat`, bound | 1.4 | 1.9 | 4.3 | 2.0 | 7.1 | 16.4 |
| free, one run of the new code | 1.9 | 2.1 | 4.4 | 5.7 | 7.7 | 21.9 |

The new code's rows for servers were not reached within the 170 s that the script was given. Free ranks save at 0.75 of the limit, where the aim was 0.8, and restart at 0.81.

**`peers`**: 32 bound ranks, with 4 GB in seconds, and with 400 variables and 100 MB in milliseconds.

| | later save | restart | on another grid | 400: first save | later | restart |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| in memory: a file a rank | 0.17 | 0.22 | 0.13 | 6 | 6 | 6 |
| Sheaf | 0.22 | 0.27 | 0.66 | 31 | 17 | 26 |
| ADIOS2 BP5, tuned | 0.29 | 0.31 | 0.63 | 15 | 12 | 20 |
| on a disk: a file a rank | 1.12 | 0.92 | 1.73 | 33 | 42 | 28 |
| Sheaf | 1.16 | 1.33 | 1.96 | 61 | 58 | 62 |
| ADIOS2 BP5, tuned | 1.22 | 1.57 | 1.25 | 48 | 38 | 48 |

**Two aims are missed, by more than before.** In memory a restart on another grid takes 1.05 times ADIOS2's time (aim 0.5), and 400 variables 1.4 times (aim 1.0).
With fillers, a single earlier run gave 0.56 s for that restart, and `flat` restarted at 8.2 GB/s. So deleting them may have cost bound ranks 15%. The two were not timed in turn.

**`background.c`**: the seconds that a save of 537 MB adds to 0.3 s of computing on 16 bound ranks.

| | blocking | lent | snapshot |
| --- | ---: | ---: | ---: |
| 3f5e5dc8 | 0.43 | 0.37 | 0.41 |
| now | 0.06 | 0.34 | 0.37 |

**So where storage is fast, a background save costs a model more than a blocking one.** All its work falls on the leader's core, and every rank waits for that one.

**`bench/scripts/compression`**: 2 GB of FV3GFS fields. Seconds.

| | later save, off | `auto` | restart, off | `auto` | size stored |
| --- | ---: | ---: | ---: | ---: | ---: |
| slow servers | 1.12 | 0.90 | 1.00 | 0.84 | 0.72 |
| servers in memory | 0.34 | 0.35 | 0.29 | 0.27 | 1.00 |

**Smaller loads**, from another such series, a little earlier and without link-time optimisation.

| | 3f5e5dc8 | now |
| --- | ---: | ---: |
| in windows, as beyond 1,024 strands; 16 bound ranks; a folder: save; restart, GB/s | 1.7; 2.3 | 4.4; 6.9 |
| the same on servers | 1.5; 2.7 | 3.6; 5.2 |
| 16 free ranks restart 600 MB on another grid, ms: `cirrus`; `skewed`; `holes` | 94; 105; 151 | **119; 118; 273** |
| `cirrus` on servers | 130 | **167** |
| an aggregator on one of two nodes: processor seconds for a later save of 600 MB | 1.21 | 1.02 |
| with aggregators in the job | 0.82 | 1.03 |

That aggregator now costs 1.0 times as much as those in the job, but half of the gain is that they cost more. This is one machine's loopback, where the old ratio was 1.5 and not 3.
Free ranks' restart on another grid is still slower than it was.
