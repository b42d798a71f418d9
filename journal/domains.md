# Splitting the file

## The problem

Someone must decide who writes which bytes, without seeing 490 million pieces, for a file that may be
2^60 bytes long and nearly empty. Then the decision must survive an aggregator that turns out to be slow.

## Finding the work

We considered three summaries on paper, and built the last.

| summary | trouble |
| --- | --- |
| a histogram on a fixed grid | its size follows the file's size |
| a grid that is coarsened until few cells are occupied | 100,000 scattered bytes coarsen it until a dense gigabyte is one cell |
| samples at even steps of *work*, merged up the tree | only approximate |

So there are two rounds. The samples place the cuts, and a second round counts each cell exactly. That
costs 10 to 20 ms at 512 ranks, and the exact counts also tell each aggregator which nodes to ask.

The unit is a *cell*, about 32 for each aggregator, and a domain is a queue of cells. That one idea gives
three things: a failure loses a few cells and not a domain, an idle aggregator takes cells from the tail
of the longest queue, and a cell that is overdue is raced by a second aggregator.

## One contiguous domain, or many small ones

Both are one function, `plan::deal`, and `SHEAF_DOMAINS` chooses. Cirrus-9 with ranks in order, on 32
two-core nodes and 16 one-core servers ([raw](results/machines/README.md)). Seconds for each save.

| size | domains | saves | wire | `plain` | ratio of medians |
| --- | --- | --- | ---: | --- | ---: |
| 16 GB | contiguous | 3.95, 3.55, 3.79 | 2.06 | 3.07, 2.80, 2.75 | 1.35 |
| 16 GB | local | 3.54, 3.25, 3.43 | 1.81 | the same | 1.23 |
| 32 GB | contiguous | 6.96, 6.92, 6.94 | 2.05 | 5.56, 5.47, 5.58 | 1.25 |
| 32 GB | local | 6.53, 6.71, 6.65 | 1.81 | the same | 1.20 |
| 32 GB | contiguous, ranks shuffled | 7.26, 7.16, 7.22 | 2.09 | the same | 1.30 |
| 32 GB | contiguous, interleaved records | 6.94, 6.84, 6.88 | 2.10 | the same | 1.24 |

Local is the default. Where no node holds much of any cell it deals them evenly, and loses nothing.

## A wrong guess: smaller cells

A wire figure of 1.81 was short of the 1.7 that we wanted. At these sizes a node's stretch of a variable
is 1 to 3 MB, so we cut cells down to one group wherever the holder changes (86973f7). We also had each
aggregator start the sync of a finished cell at once, to hide the 0.15 s at the end (c461b2a). Both looked
certain, and together they were slower than what they replaced. On a second cluster, 16 GB:

| smallest stretch, cell (groups) | early sync | saves | wire | sync phase |
| --- | --- | --- | ---: | ---: |
| contiguous, as in v0.1.0 | no | 3.95, 3.77, 3.81 | 2.06 | 0.20 |
| 1, 2 | yes | 4.84, 4.06, 3.96 | 1.75 | 0.15 |
| 4, 2 | yes | 4.85, 4.40, 4.66 | 1.81 | 0.23 |
| 4, 2 | no | 4.00, 3.78, 4.23 | 1.81 | 0.19 |
| 4, 4 | yes | 4.54, 4.09, 4.00 | 1.90 | 0.06 |
| **4, 4** | **no** | 3.96, 3.61, 3.86 | 1.89 | 0.12 |
| 8, 8 | yes | 4.01, 3.67, 3.73 | 1.95 | 0.02 |
| `plain` | | 3.36, 3.08, 3.20 | 1.13 | |

We had counted bytes on the wire, and forgotten files. Each cell is a file on each of nine or more servers,
and a one-core server is the limit here. Syncing early turns one folder sync a server into one a cell. So
early syncing is gone, and no cell is cut below four groups. A later series of the chosen line took 4.08,
3.95 and 4.11 s, so on this cluster and at this size it is no faster than contiguous domains: 1.2 to 1.3
times `plain`.

The gain comes with size, because a node's stretches grow while the smallest cell does not:

| size | MB a rank | saves | wire | `plain` |
| --- | ---: | --- | ---: | --- |
| 48 GB | 94 | 10.6 | 1.76 | |
| 128 GB | 250 | 26.4, 26.3 | **1.65** | 24.1, 24.5 (**1.08 times**) |

## What we did not build

The floor of 1.125 needs each node's bytes to be written by its own aggregator, however finely they
interleave with others'. The format could hold that, as layers that happen to be disjoint. But overlaps
would need a pass of their own, and a restart on another grid would read each window from dozens of
segments, a few hundred KB from each. With an aggregator on every second node it would cut the busiest
nodes' traffic from 2.6 to 1.6 bytes for each byte that they write. That is the largest gain still to be
had, at the price of the restart.
