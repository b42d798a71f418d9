# Gathering on the node, or the exchange

## The problem

In the exchange a byte crosses the network twice, and each aggregator talks to every node. On 32 two-core nodes that kept
the nodes 81 to 86% busy and the servers half idle, and a save took twice as long as `plain`. Finer cells help only ranks
that are in order.

## What a cell is now

A range of the file *and a set of nodes*. The exchange has all nodes in each cell, and gathering has one. A gathering cell
is walked, pulled, fenced and raced like any other, so the aggregator hardly changed. What changed is around it.

**Overlaps.** The merge of all nodes' lists had found them for free.

| option | |
| --- | --- |
| Merge the lists in a pass of its own, every time | Right, but every aggregator talks to every node again, which is what broke the links at full size |
| Compare the declared bytes with the file's size | Wrong: a hole hides an overlap |
| **Add up `hash(end) - hash(start)` over all pieces** | Chosen. Neighbours cancel, so the sum is that of the whole file exactly if each byte is covered once, but for a chance of 2^-128. It rides on the census, at 16 bytes a node. That chance held only for lists that nobody had crafted, and [a keyed product](fingerprints.md) has replaced the sum |

A file with holes has another sum, so its first save still needs the merge. That runs beside the transfer, and is skipped
when the sum is that of a save which was checked. The same sum tells that a save with holes replaces the layer before it,
which would otherwise have been inherited and folded.

**The restart.** Each slice carries its node's sum. A node that asks for the same bytes reads only those slices, however its
ranks have divided them. For any other grid we had meant to read segments whole and deliver from there. We read by ranges of
the file instead, in larger cells, because that needed no second walk. With 32 nodes it costs 5% more than 0.2.0. With hundreds of
nodes in one band the requests become small: with 256 it took 16.0 s against the exchange's 13.3.

**Updates** are exchanged, since folding needs all nodes' pieces in one place. They are stacked on gathered layers as on any.

**Stealing.** At first a gathered cell could be stolen like any other. On one busy machine the wire was then 1.17 to 1.22, and not
1.13. The node that is robbed still has to send the bytes, so inside a job its cells are now pinned until it fails or loses a race.

## Where the line is

64 GB of Cirrus-9 with shuffled ranks, whose pieces have 8 KB, on the machines of [plain-write.md](plain-write.md):

| | save, s | wire | nodes' processor, s/GB |
| --- | --- | --- | --- |
| gathered | 9.1-11.8 | 1.13 | 1.0-1.2 |
| `SHEAF_DOMAINS=exchange`, one run | 16.6-17.1 | 2.05 | 3.0-3.3 |

At first the planner exchanged if pieces averaged under 1 KiB, if a node had over twice the mean, or if nodes had under a group each.
Those limits were reasoned. We then forced each side with `SHEAF_DOMAINS`, on the same machines, one run each:

| seconds, gathered / exchanged | a later save | a restart on another grid |
| --- | --- | --- |
| shuffled records of 16 bytes | 0.9 / 1.25 | 3.0 / 2.1 |
| 64 bytes | 1.35 / 2.2 | 4.1 / 3.5 |
| 256 bytes | 1.85 / 3.15 | 4.7 / 4.0 |
| 1 KiB | 1.4 / 3.0 | 3.9 / 3.5 |
| 80% of the bytes on two nodes | 8.2 / 11.0 | |
| 256 nodes on those machines, 8 GB with holes | 2.2 / 9.2 | 16.0 / 13.3 |

The rows differ in size, so compare only within one. **For a save there is no line**: gathering won at every piece size and skew, and at
every size from 8 to 512 MB it was no slower. The price is paid by a restart on another grid, and by the index, which for pieces of ten bytes is
a third of the data. So the limit on skew is gone, and pieces are gathered down to 256 bytes, where the index is under 2% and that restart
is within 1.25 times. Saves with less than a group a node are still exchanged, since they gain little and their restart takes nearly twice as long.

With 256 nodes the first gathered save took 8.4 s, because 304 cells were raced. A rival has to fetch the same bytes from the same slow node,
so a pinned cell now gets four times as long. That was not measured again at 256.
