# Where the time goes

## A sixteenth in the whole's shape

**The question.** With two nodes and an aggregator on each compute machine, as the whole must have them on 500 machines, do the scripts run, and where do a save with three faults and its restart spend their time?
And how much of that goes once tasks keep their work, rounds overlap, and rebuilds begin early? One machine has no links and no slow members. A sixteenth is the smallest cluster with the whole's load on each node, and groups of 16+2.

### The times

**On the same machines, the save with three faults fell from 114 to 104 s, and its restart from 168 to 127 s.** On quicker machines both took 80 s. No call failed, and every restart found every byte right.

Each cluster had 16 five-core compute machines with two nodes of 16 ranks each, 20 one-core servers and three etcd members. The load is 250 GB that do not compress.
These are **virtual machines**, whose network is tunnels that run on their own cores. Each figure is **one run** of a release build, by [`cirrus-9`](../bench/yardsticks/machines/cirrus-9), and only `node_ports` was set.
The clusters differ more than the builds do, so compare within one. The limit is `bare`, scaled from 150 GB. [The full tables](results/machines/sixteenth-two-nodes.md).

| seconds, and times the limit | build | limit | separate aggregators, three faults | its restart, with all three out | save in the job | its restart |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| first cluster | 9f7053ad, before this work | 54.3 | 124.2; 2.29 | 137.2; 2.53 | 82.4; 1.52 | 89.3; 1.64 |
| second, with one very slow machine | 6e54fee4, halfway | 77.6 | **200.3**; 2.58 | 149.5; 1.93 | 98.9; 1.27 | 133.5; 1.72 |
| third | 8588ada5, nearly all | 43.5 | 79.8; 1.83 | 80.1; 1.84 | | |
| fourth | **9174e2f5, all** | 53.9 | **103.7; 1.92** | **127.2; 2.36** | **79.8; 1.48** | **80.8; 1.50** |
| fourth, afterwards | 9f7053ad | 53.9 | 114.0; 2.12 | 167.8; 3.11 | | |

| the fourth cluster, at 9174e2f5 | three faults | its restart | save in the job | its restart |
| --- | --- | --- | --- | --- |
| *Seconds until half, 90% and all had finished* | | | | |
| plan: the first request for data | 0.4, 0.6, 0.8 | 0.2, 0.2, 0.2 | 0.4, 0.5, 0.8 | 0.3, 0.3, 0.3 |
| transfer: compute machines | 97.2, 97.5, 97.5 | 124.7, 126.0, 126.2 | 76.2, 77.3, 79.4 | 70.9, 80.2, 80.4 |
| transfer: servers | 97.3, 97.4, 97.4 | 124.6, 124.8, 124.8 | 78.5, 78.6, 78.7 | 78.0, 78.2, 78.3 |
| seal, with what was rebuilt | 98.8, 100.9, 101.3 | | 78.6, 78.8, 78.8 | |
| *The typical request, and the slowest 1%* | | | | |
| a stripe's write or read, ms | 51; 374 | 38; 180 | 208; 992 | 59; 900 |
| between nodes, ms | 266; 2,166, of 12 MB | 56; 580, of 0.9 MB | | 11; 1,149, of 0.3 MB |
| a task, s | 5; 25 | 3; 40 | 18; 34 | 3; 20 |
| *Percent of the time, up to the 90%* | *compute; servers* | *compute; servers* | *compute; servers* | *compute; servers* |
| computing: Sheaf's own code | 5; 8 | 6; 6 | 4; 8 | 4; 8 |
| sending and writing: its system calls | 3; 8 | 5; 5 | 3; 9 | 3; 8 |
| the tunnel, and the rest of the kernel | 17; 46 | 17; 27 | 9; 48 | 15; 38 |
| stolen by the host | 4; 17 | 8; 5 | 6; 24 | 11; 14 |
| waiting for its disk | 0; 2 | 0; 2 | 0; 1 | 0; 2 |
| waiting for servers | 5; | 1; | **77**; | **46**; |
| waiting for nodes, or for both | **56**; | **54**; | 0; | 10; |
| waiting to be asked | 10; 20 | 11; **55** | 1; 8 | 11; 31 |
| *Why the last were last* | all ended together; then 6 s of rebuilding | all ended together | a machine with 47% stolen | two machines with 44 and 55% stolen |

A separate aggregator took at most 181 MB of its 256, a server 198 of its 512, and the library on a node 305 of its 478.

### What changed, and what stands in the way

- **The waves are gone.** Through separate aggregators the servers now send 83 to 117 MB/s each in every 10 s but the last, where they sent 18 to 176. The first read of a round no longer waits for the last round.
- **Reads are no longer given up with no fault.** The restart in the job gave up 0.4% of them, and 8.9% in the second cluster, before [that change](hedging-busy-servers.md).
- **The rebuild overlaps.** From the transfer's end to the commit took 6.3 s, against 12.9 s on the same machines. It took 1.4 s in the third cluster, whose slow node left time for all of it.
- **The way between a node and its aggregator is now the limit**, and nothing is full. With none of Sheaf's code, one connection between two compute machines of the first cluster carried 90 to 260 MB/s.
  Four to one machine carried 170 to 425, and four to different machines 140 to 550. An aggregator has five windows, and one connection to each node. More connections for a pair, or writing a window's first stripes while its last are pulled, are untried.
- **One very slow machine sets the time.** In the second cluster one had 52 to 64% stolen, and moved at most about 170 MB/s, so its two nodes needed over 100 s. The others had finished by then.
  A quarter of what it moved was its aggregator's work for other nodes, and races. [Rules against that](restart-rounds.md) are written and left out, since they have not run on machines. Among 256 machines there will be several such.

### What we got wrong

The save of 200 s showed two bugs, and neither has had so slow a machine again.
No early rebuild began, since [each server reported a twentieth of its room](bugs/servers-of-other-machines-shared-the-disk.md). That bug also slowed nearly full disks, and may be why servers "slowed down after 11 GB" below.
And our sooner hedge at the seal rebuilt a healthy server's share beside the lost one's, for 51 s, although that server had answered after 3 s. [A hedge now begins anew](save-tail.md) then.

The four clusters took 81 core-hours. Every machine was an AMD EPYC.

## The whole load, on 500 machines

**The question.** On default settings, does the present code save 4 TB from 8,192 ranks and give every byte back, and within the ceiling of 240 s when three faults strike?
Only version 0.2 has had that load. No smaller cluster holds it: 4.5 TB with parity need about 200 of these disks, and the ranks' buffers as many again.
So the ranks share 256 nodes, 32 on each, and there are 240 servers. A twelfth of that goes first, to try every command with the same load on each machine.

**The prediction**, written before both. A server gets 18.75 GB where it had 11.3, so the steady part of each call grows by 1.65 times, and the tails stay.
`bare` 80 s for 4 TB; the save in the job 120 s, and its restart 145 s; an aggregator on every node, with three faults, 150 s, and its restart 170 s. No call fails.
The fastest servers take 1.4 times the mean, so about one in twenty fills its disk, and the writers go round those.

**After the rehearsals.** Nodes' disks took up to 174 s to fill mapped buffers, so the nodes get five cores and 20 GiB, and hold the buffers in memory. Servers' disks slowed down after 11 GB.
So we now expect 130 s for the save, 170 s for its restart, which has two rounds of pages, and 165 s with three faults.

### The times

**4 TB were saved in 96.8 s, and restored on another grid in 129.4 s, with every byte right.** Both miss their targets, of 60 and 75 s.
**The question about faults has no answer.** The machines' time ran out, so neither separate aggregators nor any fault was run at this size. The largest run with faults is still [55%](#55-of-the-whole).

The load is the whole: 4,000 GB that do not compress, in 491,551,522 pieces, from 8,192 ranks. These are **virtual machines**, whose network is tunnels that run on their own cores.
Each line is **one run** of a release build of 5317677e, with the log of requests on. Only `node_ports` was set. No call failed, and no machine was left out. [The full tables](results/machines/full-0.3.md).

**The shape is not the one that the targets were set for**, which has 915 machines. We asked for 500, the most that could be had before.

| | the targets' shape | this run |
| --- | --- | --- |
| nodes | 512, with two cores and 16 ranks each | 256, with five cores and 32 ranks each |
| the ranks' buffers | mapped from files | in memory |
| servers, of one core | 400, which get 11.3 GB each | 240, which get 18.8 GB each |

The servers' cores are the limit, so having fewer costs time. Fewer and larger nodes probably gain some, and leave 512 nodes untried. [0.2's whole](full-size.md) had 512 nodes and 256 servers, and neither encryption nor a read-back.

**The limit is about 74 s, which is scaled and not measured.** `bare` took 44.5 s for 2,400 GB. It gives its fastest server 1.5 times the mean, so at 4 TB it would have filled that disk.
If only the time up to its 90% mark is scaled, and not its tail, the limit is 70 s. So 60 s was out of reach on these servers.

| | save, aggregators in the job | its restart, on another grid |
| --- | --- | --- |
| **seconds; times the limit** | **96.8; 1.30** | **129.4; 1.74** |
| the target; the first prediction, and the second | 60; 120, 130 | 75; 145, 170 |
| at 55%, times its limit | 1.67 | 1.87 |
| *Seconds until half, 90% and all had finished* | | |
| plan: the first request for data | 2.0, 2.2, 3.2 | 2.3, 3.6, 3.6 |
| transfer: nodes | 77.2, 79.7, 94.3 | 121.3, 123.2, 127.0 |
| transfer: servers | 81.6, 90.7, 92.0 | 120.9, 122.1, 124.3 |
| seal: servers | 82.9, 92.1, 96.3 | |
| read-back: servers' disks | 83.0, 91.5, 92.7 | |
| commit, and all ranks return | 96.7, 96.8, 96.8 | 129.3, 129.3, 129.4 |
| *The typical request, and the slowest 1%* | | |
| a stripe's write or read, ms | 171; 501 | 75; 501 |
| between nodes, ms | | 4; 609, of 0.3 MB |
| a seal, ms; and the slowest | 75; 816; 1,466 | |
| a task, s | 18; 34 | 4; 11 |
| *Percent of the time, up to the 90%* | *nodes; servers* | *nodes; servers* |
| computing: Sheaf's own code | 4; 8 | 4; 6 |
| sending and writing: its system calls | 2; 9 | 2; 7 |
| sending: the tunnel's process | 5; 15 | 4; 19 |
| the rest of the kernel, mostly for the tunnel | 4; 27 | 9; 13 |
| stolen by the host | 9; 26 | 8; 17 |
| waiting for its disk | 0; 1 | 0; 1 |
| waiting for servers | **70**; | **38**; |
| waiting for nodes, or for both | 0; | 10; |
| waiting to be asked | 5; 14 | **26; 36** |
| *Why the last were last* | three nodes with 49 to 58% stolen | three waves, each of which waited for a few tasks |
| *Peak memory, MB; and its limit* | | |
| the library, on a node of 32 ranks | 354; 576 | 437; 574 |
| a server | 169; 512 | 171; 512 |

### Where those seconds went

- **The save fills the servers' cores for 75 s.** From 15 to 75 s they are 1% idle and take 247 MB/s each, where `bare` gives them 300. It sends 1.127 bytes for each one saved, and parity needs 1.125.
- **Its last 17 s are three slow nodes, and the seal.** Nine nodes in ten had finished at 80 s. The last needed four times the median's processor time for a byte. No disk stalled at the seal, which cost 11 s at 55%.
- **The restart has three waves, and the servers stand nearly still for a third of it.** Within a wave they send 213 MB/s each, at which rate it would take 82 s.
  They send little until 5 s, from 30 to 51, from 90 to 100, and after 121. From 38 to 49 s fewer than ten tasks were left of 512, and their readers were nearly idle.
  Only three nodes were busy then, with 32 to 70% stolen, and they received about 100 MB/s each. That the tasks waited for those is inferred, and so is that the waves are rounds of pages.
  A node here has twice the pieces that it has among 512. **Letting a round begin before the last has ended is the next thing to try**, and could gain up to 30 s.
- **The restart still reads twice.** It gave up 6.1% of its reads with no fault, and the servers read 5% more than was wanted. It revoked 423 grants. All 385 whose lines of log were kept had lost a race.
- **The catalog's one-core machines are near their limit.** They were 66% busy in the save, without what was stolen, and 51% during `bare`, when no job runs. At 55% that was 28%.
  In the first 80 s after the cluster's start they were about 85% busy, stolen time included, and etcd's leader was asked four times to hand over. `sheaf status`, run on one of them, showed 68 processes as down after up to 40 s.
  Those are the "down at the start" of the tables. Every server then took at least 11 GB. Do not give 400 servers such a catalog.

### The rehearsals, and what we got wrong

Each line is one run, with 20 servers and the whole's load on each node ([tables](results/machines/full-0.3-rehearsals.md)). No call failed, and both restarts found every byte right.

| | save | restart |
| --- | ---: | ---: |
| 328 GB, 21 three-core nodes, mapped buffers, and the whole's load on each server | 129.3 | not run |
| 188 GB, 12 five-core nodes, buffers in memory. `bare` scales to 46.6 | 49.4 | 131.4 |
| the same with an aggregator on every node: one killed at 16 s, one paused at 26, a server lost with its disk at 46 | 77.9 | 131.4 |

A separate aggregator took 182 MB of its 256. **Those restarts are slow, at 2.8 times the limit.** Twelve nodes are too few to be scattered to, so three quarters of the bytes passed between nodes, and the servers were two thirds idle.
Requests to the slowest node took four or five times as long as the median's.

Both predictions were too slow. These servers took a fifth more a second than those at 55%, and their disks did not slow down as the first rehearsal's had.
None filled its disk: the fullest took 1.26 times the mean, and had 2 GB left.
**We planned too little time around the calls.** Starting the machines and copying to them took 365 s, and the three lines spent 225 s outside their calls. After the restart 205 s were left, too few for a save with faults and the copying of its records.

## The question for the whole

The save and the restart have been rewritten since the first sixteenth, below. On default settings, do 8,192 ranks on 512 nodes keep the times of a sixteenth?
Version 0.2 took 1.7 times as long as its eighth, for [causes that showed only there](full-size.md#what-broke). No smaller cluster has the slowest of 512 nodes, 400 servers for each writer, or a census of 4 TB.
A second sixteenth goes first, to show what the rewrites gain on real links, and that no call fails.

**The prediction**, written between the two: `bare` 62 s, the save in the job 90 s, its restart 105 s, with a lost server 98 s; separate aggregators with three faults 140 s, and their restart 175 s.
That is the sixteenth's times and a fifth to a third more, for the slowest of 512 nodes and for tunnels that are made on first use. No call fails on default settings, and every target of time is missed.
Only 500 machines could be had, so the same is predicted for 55% of the whole: 280 nodes and 217 servers.

## 55% of the whole

**The whole could not be had**: no cluster could have over 500 machines. This is the largest share that fits: 4,480 ranks on 280 two-core nodes, 217 one-core servers and three etcd members.
The load is 2,187.5 GB that do not compress, in 269 million pieces. A node has the whole's load, and a server 0.8% more. Nothing here is a measurement of 4 TB.

These are **virtual machines**, whose network is tunnels that run on their own cores. Each line is **one run** of a release build of 9c677f15, with the log of requests on.
**No setting had to change**, and no machine was left out. Only `node_ports` was set, and buffers were mapped from files. No call failed, and both restarts found every byte right. The last save was not read by a restart.
[0.2's whole](full-size.md) had 256 servers for 512 nodes, no encryption and no read-back, so its times do not compare with these. [The full tables](results/machines/55-percent-9c677f15.md).

**The limit is 50.5 s.** That is `bare`: with none of Sheaf's code, the nodes send the same bytes and their parity over TCP, and the servers write and sync them. Half of its nodes had returned at 43.8 s, and 90% at 46.4.
It sends the other way than a restart does, and charges nothing for the hop to a separate aggregator.

**In the job, all three calls are within twice the limit. With separate aggregators, neither is. Every target of time is missed, and what this size adds is almost all tail.**

| | save, aggregators in the job | its restart, on another grid | save, 140 separate aggregators, three faults | its restart, with all three out | save in the job, a server lost at 48 s |
| --- | --- | --- | --- | --- | --- |
| **seconds; times the limit** | **84.6; 1.67** | **94.5; 1.87** | **156.2; 3.09** | **189.8; 3.76** | **75.6; 1.50** |
| the target; the prediction; a sixteenth | 60; 90; 69.5 | 75; 105; 76.7 | 120; 140; 119.0 | 120; 175; 141.9 | 65; 98; 76.6 |
| *Seconds until half, 90% and all had finished* | | | | | |
| plan: the first request for data | 1.3, 1.6, 4.1 | 2.0, 3.1, 3.2 | 1.6, 1.7, 2.1 | 1.7, 3.1, 3.2 | 1.6, 1.8, 2.2 |
| transfer: nodes | 56.7, 59.2, 72.4 | 73.5, 83.1, 93.3 | 69.3, 72.5, 118.9 | 158.9, 165.7, 188.8 | 56.5, 59.6, 70.6 |
| transfer: nodes with an aggregator | | | 71.0, 96.2, 118.9 | 162.3, 170.6, 188.4 | |
| transfer: servers | 59.7, 69.2, 70.7 | 79.0, 87.7, 89.7 | 87.1, 106.1, 115.0 | 165.1, 178.8, 185.0 | 61.6, 66.5, 68.3 |
| seal: servers, with what was rebuilt | 60.5, 70.8, 83.1 | | 134.8, 139.6, 154.9 | | 73.1, 73.6, 74.0 |
| read-back: servers' disks | 63.5, 69.9, 71.3 | | 135.2, 140.0, 155.1 | | 73.4, 74.0, 74.5 |
| commit, and all ranks return | 84.5, 84.6, 84.6 | 94.5 | 156.2 | 189.8 | 75.6 |
| *The typical request, and the slowest 1%* | | | | | |
| a stripe's write or read, ms | 241; 740 | 128; 777 | 91; 356 | 75; 412 | 241; 705 |
| between nodes, ms | | 8; 992, of 0.2 MB | 356; 3,889, of 14 MB | 75; 816, of 0.8 MB | |
| a seal, ms; and the slowest | 95; 2,902; 7,701 | | 105; 992; 22,526 | | 87; 1,330; 1,697 |
| a task, s | 13; 28 | 8; 21 | 4; 22 | 7; 34 | 13; 26 |
| *Percent of the time, up to the 90%* | *nodes; servers* | *nodes; servers* | *aggregators; servers* | *aggregators; servers* | *nodes; servers* |
| computing: Sheaf's own code | 7; 7 | 6; 6 | 8; 5 | 7; 3 | 7; 7 |
| sending and writing: its system calls | 5; 8 | 5; 9 | 7; 6 | 7; 4 | 5; 8 |
| sending: the tunnel's process | 10; 17 | 9; 23 | 16; 12 | 11; 11 | 10; 17 |
| the rest of the kernel, mostly for the tunnel | 6; 25 | 13; 10 | 12; 18 | 15; 8 | 6; 26 |
| stolen by the host | 9; 25 | 10; 20 | 15; 16 | 15; 10 | 12; 25 |
| waiting for its disk | 0; 3 | 2; 1 | 0; 2 | 0; 2 | 0; 3 |
| waiting for servers | **57**; | **28**; | 2; | 1; | **52**; |
| waiting for nodes, or for both | 0; | 12; | **18**; | **23**; | 0; |
| waiting to be asked | 5; **17** | 15; **31** | **23; 41** | **20; 62** | 7; **13** |
| *Why the last were last* | three nodes with 50 to 62% stolen; then two servers' disks that stalled | two nodes with 55 and 60% stolen; most others waited | one node with 60% stolen; then a server's disk that stalled; then the rebuild | two waves, each with a tail; the last node was slower and had 1.4 times the bytes | a node with 54% stolen; then the rebuild |

The three faults were an aggregator killed at 15 s, one paused at 23 s, and a server lost with its disk at 40 s.
**Peak memory:** a separate aggregator took 177 MB of its 256, and a server 220 of its 512. A node's own could not be told from its mapped buffers.

### What stands in the way

| | the measurement | what to do |
| --- | --- | --- |
| **The servers' cores**, for the first 57 s of a save in the job | From 15 to 45 s they are 1% idle, and take 203 MB/s each, where `bare` gives them 270. Sheaf's own code has 8% of the core, and its system calls 10%. The rest is the tunnel, the kernel and the host | Give them less to do. Sheaf's own code is down to 0.43 s a GB, so little more can come from that |
| **The slowest nodes**: 11 to 13 s in the job, and 46 s with separate aggregators | A node's bytes leave only through its own cores. With separate aggregators, 99% of the bytes were on the servers at 75 s. The last node sent 61 to 86 MB/s from the first second to the 119th. In the job, the last needed three times the median's processor time a byte | In the job, let a slow node's writes pass the others' queues: `bare` has such nodes too, and its tail is 4 s. For a node that is full throughout, only a cheaper byte helps |
| **A stalled disk at the seal**: 11 s in one save, and 15 s in another | Such a disk is 90 to 100% busy and moves nothing. One seal took 7.7 s and one 22.5, where the typical one takes 0.1. All other machines were idle. The same save with no stall at its seal, and a lost server to rebuild, was 9 s *faster* | Repeat a late server's work sooner. In the first save, the read-back then took 6,713 requests and 3 s, where the others took 216 and 0.2 s. That was not traced |
| **The rebuild begins after the last node and the seal**: 4 s in the job, 21 s with separate aggregators | The server was lost at 40 s, and its rebuild began at 135 s, although the cluster had been over 85% idle since 75 s. It pulls from the nodes again, and 104 of its tasks lost a race | Rebuild during the tail |
| **Two waves in a restart through separate aggregators** | Each wave begins with 15 to 30 s in which the nodes without an aggregator get almost nothing. From 75 to 120 s the servers send 4 to 28 MB/s, against 126 at best | Change how they coordinate. The waves are probably rounds of pages, which was not checked |
| **A restart in the job starts slowly, and reads twice** | Its plan takes 5.5 s, and 1.8 at a sixteenth. With no fault, 7.7% of its reads are given up, so that servers whose cores are 92% busy read 5.5% more than is wanted. Its last 19 s move under 1% of the bytes | Survey beside the first reads, and do not hedge where all servers are full |

### What only this size has shown

- **The steady rate holds, and the tail grows.** Half of the nodes finish a save in the job sooner than at a sixteenth, and with separate aggregators much sooner: at 69 s, against 101. The nodes' tail grows from 4 s to 13 in the job.
- **Among 217 disks, some stall in every save.** Servers logged four such stalls, one and one. The longest, of about 25 s, was not logged as a hung disk.
- **A stall of a node's own disk can fail a task.** While one node's disk stood still under its mapped buffers, a task there found six servers "silent for 4s" and gave up. It was granted again, and the restart succeeded. That the one caused the other is inferred.
- **The catalog's machines are 25 to 39% busy**, without what is stolen, and 28% during `bare`, when no job runs. At a sixteenth it was about 10%. Each idle server reads the catalog's head once a second, and the head lists all servers. On one machine three members then take 0.22, 0.45 and 0.69 of a core for 25, 100 and 217 servers, and send 0.17, 0.8 and 2.7 MB/s. 400 servers may double the load.
  Later, on one busy machine, three idle members together took 12%, 22%, 45% and 69% of a core with 4, 25, 100 and 217 servers, and sent 0.07, 0.17, 0.8 and 2.7 MB/s.
  By the code, each server makes one linearizable read a second, to follow the log. That has the head, whose policy lists every server. So the reads grow with the servers, and their bytes with the square.
- **0.2's troubles did not return.** In the saves, our own faults caused the only four revocations that were not the end of a race. The first join took 2 s on default time-outs. But 0.2 met them on 771 machines, so this does not rule them out.

**What we got wrong.** We predicted that everything would be a fifth to a third slower. `bare` was not slower at all, the calls in the job beat the prediction, and both with separate aggregators missed it.
We also started 400 servers before we learnt that the nodes for them could not be had.

## A sixteenth, after the rewrites

The shape and the settings are those of [the first sixteenth](#a-sixteenth-before-the-rewrites), on other virtual machines. Each line is **one run** of a release build: `bare` and the first two columns of 9688b72b, and the rest of 9c677f15.
The first sixteenth's build had no link-time optimisation, so that has a part in the gain. No call failed, and no byte was wrong. [The full tables](results/machines/sixteenth-9c677f15.md).

**The limit is 50.4 s**, by `bare`, whose servers were 97% busy. It was 54.5 s on the earlier machines, so compare the ratios.

| | save, aggregators in the job | its restart | save, 16 separate aggregators, three faults | its restart, with all three out | save in the job, a server lost at 55 s |
| --- | --- | --- | --- | --- | --- |
| before: seconds; times the limit | 90.8; 1.67 | 215.6; 3.95 | 161.0; 2.95 | 345.9; 6.34 | 95.4; 1.75, lost at 46 s |
| **after** | **69.5; 1.38** | **76.7; 1.52** | **119.0; 2.36** | **141.9; 2.82** | **76.6; 1.52** |
| *Seconds until half, 90% and all had finished* | | | | | |
| plan | 0.5, 0.6, 1.0 | 0.3, 0.3, 0.9 | 0.5, 0.6, 0.7 | 0.3, 0.4, 0.4 | 0.5, 0.6, 0.7 |
| transfer: nodes | 63.2, 64.8, 68.8 | 70.2, 75.1, 76.3 | 100.6, 113.4, 113.7 | 133.5, 141.6, 141.6 | 73.0, 73.0, 73.0 |
| transfer: nodes with an aggregator | | | 103.6, 112.0, 113.4 | 139.1, 141.0, 141.6 | |
| transfer: servers | 67.8, 68.1, 68.2 | 72.5, 72.8, 72.8 | 111.5, 112.0, 113.0 | 139.3, 139.6, 139.6 | 73.0, 73.0, 73.0 |
| seal: servers, with what was rebuilt | 68.0, 68.2, 68.3 | | 116.9, 117.3, 118.0 | | 75.7, 75.8, 75.8 |
| read-back: servers | 68.7, 68.9, 69.0 | | 117.8, 118.3, 118.5 | | 76.3, 76.5, 76.5 |
| *The typical request, and the slowest 1%* | | | | | |
| a stripe's write or read, ms | 339; 857 | 134; 816 | 68; 293 | 68; 308 | 308; 857 |
| between nodes, ms | | 8; 640, of 0.2 MB | 433; 3,200, of 13 MB | 105; 672, of 0.9 MB | |
| a task, s | 15; 28 | 10; 19 | 4; 34 | 6; 30 | 4; 28 |
| *Percent of the time, up to the 90%* | *nodes; servers* | *nodes; servers* | *aggregators; servers* | *aggregators; servers* | *nodes; servers* |
| computing: Sheaf's own code | 7; 7 | 6; 8 | 7; 6 | 8; 5 | 6; 7 |
| sending and writing: its system calls | 5; 9 | 5; 12 | 7; 6 | 8; 5 | 5; 8 |
| sending: the tunnel's process | 10; 21 | 10; 28 | 17; 16 | 14; 15 | 9; 20 |
| the rest of the kernel, mostly for the tunnel | 8; 30 | 15; 13 | 15; 22 | 16; 10 | 7; 29 |
| stolen by the host | 9; 23 | 12; 24 | 14; 11 | 12; 9 | 12; 23 |
| waiting for its disk | 0; 3 | 1; 1 | 0; 3 | 0; 2 | 0; 4 |
| waiting for servers | **59**; | **39**; | 1; | 0; | **52**; |
| waiting for nodes, or for both | 0; | 5; | **27**; | **23**; | 0; |
| waiting to be asked | 3; **8** | 7; **15** | 12; **37** | 18; **55** | 9; **9** |
| *Why the last were last* | two slower machines, by 4 s | one slower machine; two others waited | pulls from two slower machines | two waves, each with a tail | all took part in the rebuild |

| in the job | before | after |
| --- | ---: | ---: |
| a server's own code, processor seconds for each GB that it takes | 0.85 | 0.45 |
| bytes sent for each one saved, where 1.125 are needed | 1.216 | 1.129 |
| seconds from the end of the transfer to the commit | 8.4 | 0.5 |
| the restart: bytes that pass between nodes, for each one restored | over 0.95 | 0.021 |

**What is left there.** In the job, both calls are held by the servers' cores, of which Sheaf's own code has 7 or 8%. The restart gives up 8.8% of its reads with no fault, and so has the servers read 265 GB for 250.
With separate aggregators nothing is full. Their restart has two waves: from 0 to 15 s and from 90 to 105 s the aggregators serve their own nodes, and the other nodes get 3 MB/s. Before the second wave, 15 s pass at a fifth of the usual rate.
A separate aggregator took at most 176 MB of its 256, and a server 181 of its 512.

**The power cut.** A save of 32 GB took 10.1 s, and all 60 machines lost power a few seconds after its success. That dropped an unsynced file on each. The restart took 11.0 s, and the cluster needed no recovery.

## A sixteenth, before the rewrites

### The question

With the whole's load on each machine, where does a save or a restart spend the time by which it exceeds `bare`: on busy machines, in a tail, or in waiting?
One machine cannot say, since it has no links, one disk, and no slow members. The smallest cluster that has the whole's load on each machine, and groups of 16+2, is a sixteenth.
The same run must show that every step of the whole can be run from a script, and how long each takes.

### The answer

**Each kind of call has another cause.** A save with aggregators in the job has no tail: its servers' cores are full. With separate aggregators it has a long tail behind two nodes.
A restart on another grid mostly waits. No call failed, and no byte was wrong.

This is **a sixteenth, and not the full size**: 32 two-core nodes of 16 ranks, 25 one-core servers and three etcd members. The load is 250 GB that do not compress, in 31 million pieces.
These are **virtual machines**, whose network is tunnels that run on their own cores. Their speeds differ by two times, and the host withheld up to 59% of a node's time.
Each line is **one run**, of 09a346f2 with the log of requests added, and **built without link-time optimisation** (the `quick` profile).
Settings were the defaults but for `node_ports`. Buffers were mapped from files. Each restart was a new job on another grid, and checked every byte.
[One command](../bench/yardsticks/machines/README.md#the-table) prints [the full tables](results/machines/sixteenth-09a346f2.md), from which these figures come.

**The limit is 54.5 s.** That is `bare`, run first: with none of Sheaf's code, the nodes send the same bytes and their parity over TCP, and the servers write and sync them.
It keeps the servers' cores 98% busy. Run again at the end it took 62.5 s, because of one slow node: 90% of the nodes had finished at 53.9 s.
It sends the other way than a restart does, and charges nothing for the extra hop to a separate aggregator, whose links allow about twice its time.

| | save, aggregators in the job | its restart | save, 16 separate aggregators, three faults | its restart, with all three out |
| --- | --- | --- | --- | --- |
| **seconds; times the limit** | **90.8; 1.67** | **215.6; 3.95** | **161.0; 2.95** | **345.9; 6.34** |
| *Seconds until half, 90% and all had finished* | | | | |
| plan | 0.5, 0.6, 0.7 | 0.3, 0.3, 0.3 | 0.6, 0.7, 0.8 | 0.6, 0.6, 0.6 |
| transfer: nodes | 78.9, 80.9, 82.3 | 191.7, 206.0, 214.0 | 110.9, 146.8, 147.0 | 331.6, 340.4, 342.6 |
| transfer: nodes with an aggregator | | | 123.8, 146.5, 146.7 | 335.8, 343.3, 344.4 |
| transfer: servers | 81.0, 81.2, 81.2 | 203.4, 204.7, 204.9 | 144.1, 145.0, 145.1 | 338.0, 338.6, 338.7 |
| seal: servers, with what was rebuilt | 81.1, 81.4, 81.5 | | 157.3, 158.8, 159.3 | |
| read-back: servers | 87.4, 88.9, 90.7 | | 160.8, 160.9, 160.9 | |
| commit, and all ranks return | 90.8 | 215.6 | 161.0 | 345.9 |
| *The typical request, and the slowest 1%* | | | | |
| a stripe's write or read, ms | 253; 1,149 | 48; 266 | 59; 266 | 42; 180 |
| between nodes, ms | | 10; 62, of 0.5 MB | 323; 4,728, of 13 MB | 9; 53, of 0.5 MB |
| a task, s | 19; 36 | 37; 97 | 8; 52 | 62; 121 |
| *Percent of the time, up to the 90%* | *nodes; servers* | *nodes; servers* | *aggregators; servers* | *aggregators; servers* |
| computing: Sheaf's own code | 7; 11 | 8; 4 | 9; 8 | 7; 3 |
| sending and writing: its system calls | 5; 7 | 6; 4 | 6; 5 | 5; 3 |
| sending: the tunnel's process | 9; 21 | 10; 11 | 14; 14 | 9; 8 |
| the rest of the kernel, mostly for the tunnel | 7; 30 | 12; 8 | 12; 19 | 11; 6 |
| stolen by the host | 9; 25 | 9; 8 | 10; 12 | 10; 6 |
| waiting for its disk | 0; 1 | 0; 2 | 0; 2 | 0; 1 |
| waiting for servers | **62**; | 0; | 1; | 0; |
| waiting for nodes, or for both | 0; | **25**; | **30**; | **34**; |
| waiting to be asked | 2; **5** | **29; 63** | 19; **41** | **24; 73** |
| *Why the last were last* | slower machines, by 3 s | waiting for the last tasks | one slow node, and one that was asked late | waiting for the last tasks |

The faults were an aggregator killed at 14 s, one paused at 24 s, and a server lost with its disk at 39 s. A separate aggregator took at most 178 MB of its 256.

| two more lines | seconds |
| --- | --- |
| aggregators in the job, and a server lost with its disk at 46 s | 95.4, which is 4.6 more. It was not read back by a restart |
| 32 GB; a power cut of all 60 machines within 3.3 s of the save's success; its restart | 13.3 and 27.3. The cut dropped an unsynced file on every machine, and the cluster needed no recovery |

### What to do about each

**The save in the job: give the servers less to do.** Its 36 s over the limit are, about:

| seconds | |
| ---: | --- |
| 17 | A server's core takes 6.3 s for each GB, and 4.8 with `bare`. Sheaf's own code has 0.85 s of the difference, and what a machine uses brings a third as much again in stolen time. In a profile, copying has 5.7% of the core, the cipher 5.0, and checksums 1.8 |
| 6 | Stripes that are sent twice: 1.216 bytes for each saved, where 1.125 are needed. With no fault, 17,836 of 293,331 writes were given up, and there were 17,642 probes |
| 5 | Servers are idle, above all in the first seconds |
| 8 | The seal and the read-back, which begin only at the end. They take a server under 2 s of its core, and its disk is 90% idle until then |

**The save with separate aggregators: spread the slow nodes' work.** Servers take 3.3 GB/s at first, 2.2 until 105 s, and 0.25 from 120 to 147 s. Then come 7 s of read-back, and only after that 6 s of rebuilding.
Two nodes make the tail. One lost 58% of its time to the host, and could send only 67 MB/s. It was hardly asked in the first 15 s, and it also served tasks that raced each other, which cannot help when their source is the limit.
The other was asked for little from 45 to 90 s, and then sent 135 MB/s until the end. Their last tasks had over 1 GB each.

**The restarts: change how they coordinate.** Each has two rounds, and each round ends with 30 to 45 s in which little moves. The table's marks at 90% miss the first of these tails: it shows in the shares for each 15 s.
Even in the steady parts the nodes are over a third idle, and over 95% of the bytes pass between nodes. A node pays about 7 processor seconds for each GB on its link, stolen time included, so it cannot afford that.

### What we expected only the whole to show

- **The slowest of 512 nodes.** A node's bytes can leave only through its own cores. The slowest here would need 117 s for them, while it was that slow. Which nodes are slow changes within minutes.
  One made the second `bare` 15% longer than its 90% mark. So quote both of `bare`'s times at full size.
- **Disks that stall.** A node fills its buffers in 15 s, but in two of five lines one node took 40 or 64 s. The latter's disk stood still for 50 s. That is not timed. A stall during a call would be, since a node reads about a third of its mapped buffers from disk.

## How it is measured, and what we got wrong

Phases and shares come from the system's counters, so that they outlive any rewrite of the data path. Only the times of requests needed new code: one line of log from `Link::exchange`, through which every request passes.
A histogram in the metrics would cost less, but jobs serve no metrics, and it could not say what an idle node had under way. The log's cost was not measured by itself. `tracing` has no entry of 0.25% in any profile.
The sampler takes about 1% of a server's core, in `bare` too.

The verdict on each of the last machines is a rule of thumb, and its figures are beside it. It calls a node "waiting" that is 78% busy and twice as slow as the median.

**Why a second `bare` once failed on most senders.** That run's logs are gone, so this is inferred. A server's disk has 24 GB free, and 13 GB beside a checkpoint. `bare` gives the fastest server 14 to 16 GB.
A sink ended at any failed write, and so did every sender that had it among its 18 of 25. Now a line removes the checkpoint first, and a failure ends only one connection, whose bytes are reported as unconfirmed.
