# The exchange

## The problem

Thousands of ranks hold the bytes of a window, and an aggregator has 256 MB. ROMIO's answer is global
rounds, in which everyone waits for the slowest 930 times, and piece lists that are outside the limit.

## The design

**The aggregator pulls, lists included.** It asks each node that has bytes in its cell for the next few
hundred or thousand pieces, and merges the answers. Below the lowest offset that any node has reached,
everything is known, and windows are cut there. So memory depends on how much is asked for at a time and
not on the pattern. The same merge finds overlaps between ranks, and can name both.

We first meant to cut windows from a finer histogram. The merge is exact, needs no second summary, and
makes a window a *number of declared bytes* rather than a range of the file, which is why holes cost nothing.

**The leader does not merge.** It could sort its ranks' pieces into one list, but then it would hold 16
bytes a piece on top of the rank's 24, against a limit of 32, and do on one thread what every aggregator
does anyway. It keeps each rank's compact list as it came, and answers for all of them in one message.

**There are no rounds.** Each window starts with a different node, has a few requests out at a time, and
is written while the next ones arrive. Several cells run at once, so that the start of one hides behind
the others.

## Window size, and requests in flight

Commit 45c9cdf lets the environment set both. 16 GB of Cirrus-9 with ranks shuffled, on 32 two-core nodes
and 16 one-core servers ([raw](results/machines/README.md)).

| window | requests a window | saves, s | restart, s |
| --- | ---: | --- | ---: |
| 8 MiB | 2 | 5.09, 4.74, 4.60 | 4.46 |
| **8 MiB** | **8** | 4.77, 4.53, 4.58 | 4.25 |
| 8 MiB | 32 | 4.97, 4.44, 4.59 | 4.20 |
| 2 MiB | 8 | 6.53, 5.99, 5.67 | 4.64 |
| 32 MiB | 8 | 5.13, 5.05, 4.87 | 4.82 |

We expected the requests in flight to matter, after what is known of incast, and they hardly do. The
budget for bytes in transit already bounds what can be aimed at an aggregator. The window matters more: a
small one makes short stripes and four times the requests, and only two large ones fit in the pool, so
pulling and writing no longer overlap well.

So a window is one group, and the library takes no hints. It is smaller only where pieces are so tiny that
their description would outgrow it ([tiny-pieces.md](tiny-pieces.md)).

## Silence

A link closes when the other end has said nothing for 4 s, counted in ticks that this process was awake
for. Two things follow that we did not want to give up. A process that is paused and resumed does not
blame all its peers. And a slow answer is not silence, since a link that is waiting is kept audible with
pings, so no request needs a deadline that depends on its size.
