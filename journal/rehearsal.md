# An eighth of Cirrus-9 on the new data path

## The question

One machine has no links, and one disk. So it cannot say whether, through real links and disks:

1. a save is within 1.25 times `bare`;
2. a restart on another grid is within twice a save, and fails no task;
3. three faults add at most 15 s;
4. a save that has just succeeded survives a power cut of all machines.

The smallest cluster that answers it for the whole is an eighth, with the whole's load on each machine:
64 two-core nodes of 16 ranks, 50 one-core servers, and 500 GB.

## The answer

**Not yet, so the whole was not run.** No call failed and no byte was wrong. But the first two aims are missed on default settings.

These are **virtual machines**, whose network is tunnels that run on their own cores. The host withheld up to half of a node's processor time.
The catalog was three etcd members, and groups were 16+2. The load was Cirrus-9 in incompressible bytes, 61 million pieces, placed in order.
Each line is **one run**, with [these programs](../bench/yardsticks/machines/README.md). Each restart checked every byte.
The victims were still out, except that in line 7 the lost server was back with an empty disk. Seconds.

| [line](results/machines/rehearsal-0.3.jsonl) | | commit | save | times `bare` | restart | grants revoked: save, restart |
| --- | --- | --- | ---: | ---: | --- | --- |
| | `bare`, each node to 18 servers: first of all, which the ratios use; and last | | 45.0; 42.9 | | | |
| 1 | aggregators in the job | d0697fa5 | **90.9** | 2.02 | **187.9**, another grid | 0, 4 |
| | the same | 1b2879cc | **89.7** | 1.99 | not run, so there is no report | 0 |
| 5 | the same, and a server lost with its disk at 40 s | 1b2879cc | **84.2** | 1.87 | 64.8, the same grid | 0, 0 |
| 2 | without strands | 1b2879cc | **54.0** | 1.20 | **189.4**, another grid | 0, 3 |
| 6 | the same, and a server lost with its disk at 27 s | 1b2879cc | 54.6 | 1.21 | 56.7, the same grid | 0, 0 |
| 7 | that checkpoint, read by ranges | 1b2879cc | | | **81.1**, another grid | restart: 0 |
| | 32 separate aggregators | 1b2879cc | 111.2 | 2.47 | not run, so there is no report | 9 |
| 3 | the same: one killed at 13 s, one paused at 23, a server lost with its disk at 38 | 1b2879cc | **125.9** | 2.80 | **285.5**, another grid | 50, 1 |
| 4 | 64 GB, and then a power cut | 1b2879cc | 8.3 | | 20.2, another grid | restart: 0 |

1. **A save misses on default settings**, which give 1,024 ranks strands. Without strands it is at the limit: 1.20 times the first `bare`, and 1.26 times the last. The whole has too many ranks for strands.
2. **A restart on another grid misses**: it takes 3.5 times that save, and some grants are revoked. None of those revocations was logged as a failure.
   Read by ranges it takes 1.5 times the save, and meets the aim.
3. **Three faults add 14.7 s**, of which 10 are the rebuilding at the end. That is within 15, by less than two runs may differ.
   With aggregators in the job and no strands, a lost server adds 0.6 s.
4. **The power cut lost nothing.** It hit all 117 machines within 1.3 s of the save's success, and emptied an unsynced file on each of the 50 servers.
   The cluster came back with its full redundancy, and needed no recovery.

**Settings.** `node_ports` was set, as these machines ask for low ports. `SHEAF_DOMAINS=gather` turned strands off where the table says so, and `exchange` made line 7 read by ranges. No time limit was changed.
The buffers were mapped from files. Since they do not fit in memory, a node read about 45 MB/s from its disk during a save, which `bare` does not.

**Peak memory.** A separate aggregator took 179 MB of its 256. A server took 227 MB with strands, and 150 without.
The library's own cannot be told from mapped buffers, but all anonymous and shared memory of a node stayed under 470 MB, with its system and the benchmark.

Since these runs a save has at most four strands for each server, so the defaults take line 2's path. That has not been timed on machines.

## Why ([what was busy](results/machines/rehearsal-0.3-busy.txt))

**In a save with aggregators in the job, the servers' cores are the limit.** They are about 1% idle in mid-save, and the nodes 60%. In one server's profile
Sheaf had 27% of the samples, and the tunnels 70%. The median server took about 260 MB/s from `bare`, 220 without strands, and 185 to 200 with them.

**Strands send stripes twice.** For 562 GB of data and parity, they sent 738 GB at d0697fa5 and 685 to 697 at 1b2879cc. Leaders sent 571.
A group's last stripes are sent again once they have taken three times as long as its first half, and nothing limits how often that happens.
The likely reason why strands are hit: each has its own placement and about one group on its way, so it cannot see queues, and those of the slow servers grow.
Strands also make over twice the requests and six times the syncs, and servers use 650 to 730 processor seconds, against 370. On two cores they bring no core that the leader lacks.

**A restart on another grid keeps nothing busy.** At its steady 4.4 GB/s, nodes are 42% idle and servers over half. At that rate it would take 113 s.

- The placement is in order, yet every byte is exchanged, and a node receives twice what the servers send: bytes go from a reader through a relay to their rank.
- There are two rounds, and each waits for its last task. A task is a segment of 1 GB, so each round ends with about 40 s in which ever fewer nodes work.

**For this load, scattering is the wrong choice.** By ranges it takes 81 s, reads each byte 1.01 times, and uses half the ranks' processor time.
`scatter::suits` looks at how many segments' hulls overlap, and not at how long their runs are. With shuffled placement ranges may well lose, which was not measured.

**Separate aggregators** are half idle in a save, and their servers a third or more. The rate falls from 7 GB/s to 5.5, and then has a tail of 30 s. That was not profiled.
In their restart they are 55% idle, at 2.3 GB/s, with the same two tails.

## The prediction for the whole

Each machine has the same load there, so these figures are what it takes at best. [0.2's whole](full-size.md) took 1.7 times its eighth, with more peers for each machine and failing links.
The tunnels also cost more with more peers: in the profile, 18% went to finding a packet's connection.

| | aim | at best | expected | [the simulation](scale.md) had |
| --- | ---: | ---: | --- | ---: |
| aggregators in the job, which use no strands | 60 | 54 | 55 to 70 | 63 |
| its restart on another grid | 100 | 190 | over 200, since a round waits for the slowest of 512 | 83 |
| the same, by ranges | 100 | 81 | 85 to 130 | |
| 256 separate aggregators, and three faults | 120 | 120 | 130 to 170 | 93, without faults |
| their restart | | 285 | over 300 | 93 |
| aggregators in the job, and a lost server | 65 | 55 | 56 to 72 | |
| `bare` | | 45 | 45 to 55 | |

## Not measured

Shuffled placement, a series of saves, strands without repeated stripes, and a server that falls silent: the lost one was killed, so its peers were told at once.

## What to try next for the restart

Before it scatters, the root should read three gathered indexes, and divide their bytes by the windows that they touch. If that sliver is at least a sixteenth
of a window, it should read by ranges. Cirrus-9's slivers are 6.6 MB at an eighth and 3.7 MB whole when placed in order, and 480 and 236 KB when shuffled.
For what is still scattered, 32 tasks for each node in a round should cut the tails, and large shares should go straight. None of this has been timed.
