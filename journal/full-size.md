# Cirrus-9 at full size

The steps were one machine, a simulation ([both here](scale.md)), one eighth on real machines, and the whole.

## The whole, measured

8,192 ranks on 512 two-core machines of 8 GiB, with an aggregator on every second; 256 one-core servers; three
two-core etcd members. 4 TB of distinct, incompressible bytes in 491,551,522 pieces, synced with one parity stripe to
eight. They are virtual machines, and their network is tunnels that run on their own cores.

Each line is **one run**, at 29b3c78. Each restart read other pieces than the rank had saved, and checked every byte
([raw](results/machines/README.md)). Seconds.

| | save | plan | transfer | sync | restart | wire | grants revoked | aggregator, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| an aggregator killed 18 s in, another paused at 29 s, a server and its disk lost at 47 s | **229.8** | 0.9 | 220.7 | 7.9 | 127.5 | 2.05 | 2,827 | 188 |
| then, with no fault of our making | **120.9** | 0.6 | 119.3 | 0.6 | 132.6 | 2.03 | 995 | 191 |

All three victims stayed out until the first restart had been checked. No stripe was written in part, and the
largest server took 127 MB. **Both saves are under the ceiling of 240 s, the first by only 4%. The aim of 60 s is
missed, and so is the simulation's 70 s.**

What was not as a real Cirrus-9 would have it:

- The ranks' buffers were **mapped from files**, since 7.8 GB do not fit beside anything else. So the library's
  own memory could not be told from the buffers', and was not measured. At one eighth it held.
- `SHEAF_SILENCE` was 120 s and not 20, for the reason below, and `SHEAF_LATENESS` 240 s. The rest was the default.
- `plain` was not run: the machines had to be given back.
- The logs of all machines were copied off during the second restart.

The slowest aggregators wrote 32 MB/s in the first save (`c531`) and 61 in the second (`c303`), against means of
71 and 131. The host withheld 38% of `c303`'s processor time, and 13% of the median aggregator's.

### What broke

**The network, in part.** At this size a tunnel is made when it is first used, and many at once can leave a machine
unable to reach some of its peers for minutes. We first brought that on ourselves, by running `sheaf ls` on 512
machines to see whether they were ready: it asks every server. Two machines stayed cut off, and a join failed with
`SHEAF_PEER_LOST` before any save began. We moved those two, and two that had been unsteady, to spare machines, and
raised the silence.

It went on under load. In the first save, 163 nodes were at some time silent for 4 s towards some aggregator, and in
the second 131. Each time, that aggregator's cells were fenced and given to others. Only four of the revocations that
were logged came from our own faults. We had planned three faults and got over a thousand, and every byte was right.

**Our fencing collapsed.** We first blamed the whole 230 s on the network. The [timeline](results/machines/full-timeline.tsv)
says otherwise:

| seconds into the first save | 0-50 | 50-110 | 110-210 | 210-220 |
| --- | ---: | ---: | ---: | ---: |
| GB/s into the servers | 45 | 30 | **6** | 3 |
| revocations a second | 9 | 31 | 4 | 2 |
| MB/s out of the catalog | 0.8 | 9 | **17** | 1.4 |

For 100 s little failed, little was written, and etcd was busy. Each failed aggregator's fence was a transaction of
its own, and all change one record. Of those that read it at the same time, one wins and the rest try again. So the
more are waiting, the more slowly they pass, and a cell cannot be granted again until its fence has. No test had had
more than a few at once.

Now one batch is on its way at a time, and whatever is revoked meanwhile makes up the next (`coordinator/fencer.rs`).

| | side by side | batched |
| --- | --- | --- |
| simulated: swaps asked of the catalog when 100 aggregators die at once | 434 to 1,278, in the twelve seeds that we looked at | 50 at most in 100 seeds, as `make test` now requires |
| three real etcd members on a busy machine: 100 fences at once, and nothing else | 0.8, 1.9, 0.8 s | 4 to 7 ms |
| 300 | 2.2, 9.2, 3.4 s | 3 to 6 ms |
| 900 | **36, 48, 129 s** | 5 to 31 ms |
| whole saves on that machine, with 256 aggregators and a rank stopped for 30 s: etcd's processor time | 11.8, 27.7, 16.9 s | 7.9, 8.0, 7.4 s |
| those saves | 35.5, 37.7, 34.2 s | 34.5, 33.5, 34.3 s |
| whole saves on 29 machines, with 256 aggregators and a node stopped for 15 s ([raw](results/machines/fences.jsonl)) | 42.4, 40.5, 44.2 s | 43.7, 41.2, 43.2 s |

So the mechanism is real, and large enough. But **we did not make a whole small save collapse**, and the last two rows
show no gain. They had too few cells for more than a few hundred fences to wait, and other work to do meanwhile.

At the rate before the collapse, what was written during it would have taken 20 s and not 100. So we expect the first
save to take about 150 s now. **That is a projection: the whole could be run only once.**

**Locality was lost.** At one eighth, 52% of the bytes left their node on the way to an aggregator, and here 90%. A row
of the model now spans two nodes, and a pair's stretch of the file is about 60 MB. But the census counts at most 16,384
stretches, of 244 MB or more here. So an aggregator pulls from hundreds of nodes where it could pull from a few, which also
exposes it to every bad link. The simulation had shown the 478 nodes, and charged nothing for them. Its best case did
hold: both saves began at over 50 GB/s, which would have made 85 s.

This is the next thing to build: a cell that is a set of stretches, so that there can be many of those and few of these.

### What made it affordable

Machines are paid for while they start, and these start at about 25 a minute. So the servers came first, and the
compute nodes in four batches. Two rehearsals went before: the mapped buffers with all three faults on 20 compute nodes
(143 s, of which 44 to rebuild one server of ten), and all to all among the 256 server machines (154 GB in 19 and
17 s). In the second, one machine lost some of its links. We should have taken that as the warning that it was.

## One eighth, the step before

64 compute nodes of 16 ranks with the full load on each: 500 GB in 61 million pieces, distinct and
incompressible, synced with parity. 32 aggregators on every second node, 32 servers, three etcd members.
Compute nodes have three cores and 12 GiB, so that the buffers fit in memory; the rest have one core. They
are virtual machines whose network runs through their own cores, and whose speeds differ by up to two times.

Each line is one run, from an empty cluster, and each restart checked every byte with other pieces, while the
victim was still out ([raw](results/machines/eighth.jsonl)). Seconds.

| | save | plan | transfer | sync | restart | wire | aggregator, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| healthy | **72.0** | 0.12 | 70.0 | 1.8 | 74.4 | 1.65 | 166 |
| an aggregator killed, about 60 s in | 71.5 | 0.10 | 69.5 | 1.8 | 79.7 | 1.65 | 166 |
| an aggregator paused, about 30 s in | 71.1 | 0.10 | 69.0 | 1.9 | 77.4 | 1.65 | 168 |
| a server killed and its disk removed, half way | 87.9 | 0.09 | 70.7 | 17.1 | 75.0 | 1.81 | 168 |
| the same checkpoint, read by 768 ranks | | | | | 75.3 | 1.53 | 168 |
| all three faults in one save | **93.1** | 0.09 | 74.5 | 18.4 | 83.2 | 1.81 | 165 |
| `plain`, for comparison | 64.2 | | | | 67.0 | 1.13 | |

The save with all three faults was made at d2dc89d, and the rest at 71d2258 (just before it was
rebased). Every save is well under the 200 s that
allows the next step, and a healthy one takes 1.12 times as long as `plain`. The slowest aggregator wrote
197 MB/s, against a mean of 223: the machines are uneven, and taking cells from queues evens them out.

The simulation had predicted 72 s, and 78 s with a paused aggregator, before it saw these figures. The first is
closer than its fit deserves.

### What broke there

**The root's node passed its memory limit**, with 231 MB against 223, in the restart after a lost server. It
holds the coordinator, whose manifest had 11,000 segments, and `secure` made several copies of their parts. With
fewer copies, and half the room for parcels in a leader, the three faults together took 189 MB.

**A lost server costs 16 s, all of it at the end.** The aggregators write around it at once. But what it already
held is rebuilt only when the confirming finds it lacking, and that reads eight bytes for each one lost. The
cost follows one server's share and not the size of the cluster, and more aggregators share it, and at full
size it was 7 s. [Why mending does not begin earlier](redundancy.md).
