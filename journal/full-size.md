# Towards Cirrus-9 at full size

The steps are one machine, a simulation ([both here](scale.md)), one eighth on real machines, and the whole.
**The whole has not been run.** The machines for it can be had only once, so it is not to be hurried.

## One eighth, measured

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

## What broke

**The root's node passed its memory limit**, with 231 MB against 223, in the restart after a lost server. It
holds the coordinator, whose manifest had 11,000 segments, and `secure` made several copies of their parts. With
fewer copies, and half the room for parcels in a leader, the three faults together took 189 MB.

**A lost server costs 16 s, all of it at the end.** The aggregators write around it at once. But what it already
held is rebuilt only when the confirming finds it lacking, and that reads eight bytes for each one lost. The
cost follows one server's share and not the size of the cluster, and more aggregators share it, so it should
shrink at full size. Starting to mend as soon as the server is seen to be down would hide most of it.

## For the full run

- The load on each node, aggregator and server is the same as here, so the simulation's 70 s is a fair guess. It
  is a projection. What is new is the number of peers: an aggregator pulls from up to 478 nodes rather than 27.
- Sixteen buffers of 488 MB do not fit beside anything else in 8 GiB. Two-core nodes need `--buffers`, which
  has not been tried at this load.
- A server holds 17.6 GB of one checkpoint, and 18.2 with one lost.
- Wait until the catalog answers from every machine before starting ranks. On one new cluster it was silent for
  some of them at first; their drivers gave up, and all the others rightly waited ten minutes for them.
