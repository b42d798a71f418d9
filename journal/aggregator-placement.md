# Where aggregators run

## The problem

An aggregator's node takes in every byte that it writes, and sends it out again with parity. If the
network is the limit, the number and the place of the aggregators set the time of a save.

## Measured

32 GB of Cirrus-9, on 32 two-core compute nodes and 16 one-core servers, with contiguous domains
([raw](results/machines/README.md)). `plain` took 5.56, 5.47 and 5.58 s.

| aggregators | saves, s | restart, s | wire | MB/s an aggregator |
| --- | --- | ---: | ---: | ---: |
| **on every compute node** | 6.96, 6.92, 6.94 | 6.5 | 2.05 | 144 |
| on every second one | 9.53, 9.42, 9.05 | 9.8 | 2.07 | 212 |
| beside the servers | 16.71, 16.70, 16.94 | 16.6 | 2.13 | 120 |

Beside the servers looked attractive, since it takes nothing from the model's nodes. But a group goes to
nine servers whoever makes it, so nothing is saved, and each server's one core handles 3.1 bytes for each
byte saved instead of 1.1.

On every second node, those nodes are the limit: each moves 2.6 bytes for each byte that it writes, about
550 MB/s in all. On every node the servers are nearly the limit again.

## Chosen

Placement is a line in the cluster file, and not code. We recommend an aggregator on every compute node.
A job uses every aggregator that is up, and prefers those on its own nodes only through locality: a cell
goes first to the aggregator where its bytes are. Using only a job's own nodes would leave a small job
with one aggregator, and nobody to take over from it.

Aggregators are listed in the cluster file rather than registered in the catalog. A registration would be
one more thing that can be stale, and the coordinator has to find out who answers in any case.

## One that is slow

16 GB with local domains, on the same machines.

| | saves, s | median |
| --- | --- | ---: |
| healthy | 3.54, 3.25, 3.43 | |
| one aggregator stopped for 97 ms in each 100 | 3.33, 3.32, 3.59 | −3% |
| one server held to 300 Mbit/s, a tenth of the others | 3.62, 3.52, 4.09 | +6%, and the worst +19% |

Nobody detects a slow aggregator. It simply finishes few cells, others take its queue, and its last ones
are raced. A slow server is avoided by each writer on its own (see [redundancy.md](redundancy.md)).
