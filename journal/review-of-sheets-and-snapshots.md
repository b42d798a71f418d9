# A review of sheets, snapshots and plain blocks

A tester who wrote none of it tried to get a wrong byte out of [sheets](sheets.md), and out of what [uses every core](every-core.md). **It found no loss and no wrong answer.**
The build was a release of 84962200, unless a row says otherwise. Ranks were separate processes on one busy machine, and their nodes were only names.

## What was run

| what | how much | result |
| --- | --- | --- |
| Random layouts, from Python: pieces from one byte up, overlaps within and between ranks, holes, up to six layers, boxes with halos in both orders, empty blocks, replicated arrays, maps with ghosts and padding, and fill values. Arrays were saved in the call, lent, or from a snapshot whose original was overwritten at once. Segments, flat files and servers; compression and shared windows on and off; 1 to 7 ranks on 1 to 3 nodes | 484 files, each loaded in three layouts. 60 of them used a debug build of f04d7652 | every byte was right, and halos, padding and the bytes around buffers were untouched |
| The same, with one bit flipped in a stored file | 456 loads | 421 gave `CORRUPT`, and the others the right bytes |
| Files of 30 to 300 MiB, from C. They were read as they were saved, with two pieces swapped, with the ranks reversed, and on other ranks, bound and unbound | 41 files, of which 3f5e5dc8 saved 13. Seven reads of each | right |
| The folders of the four golden stores, in random pieces, by one rank | 120 reads | right |
| A rank paused or killed, or a server killed, at a random moment of a restart. Some of these came too late for it | 19 restarts | the right bytes, or `PEER_LOST` |
| Peak memory, as the growth of the ranks' proportional sets. The largest case was 384 MiB that 36 ranks had saved in random cells of 8 bytes, in two layers | 12 restarts | at most 163 MiB on a node with long pieces, where promise 18 allows about 400 MB. With tiny pieces, at most a quarter of the limit |
| `SHEAF_KEEP=1`, and one block of one write spoilt, in saves of 40 to 200 MiB by six ranks, bound and unbound | 50 saves, in 34 of which the fault fired | all 34 gave `UNAVAILABLE` and left the earlier checkpoint whole. The other 16 succeeded |
| Python's blocks, described natively and by Python: all of numpy's numeric types in each byte order, records, texts, unaligned, read-only, strided, reversed, empty and 0-d arrays, and odd halos and starts | 329 cases, on both builds | the same bytes and the same messages |

The random layouts were checked in turn. A build that printed its choice took sheets in 177 of 266 loads of a cell.
A build with a wrong bit in what a rank gathers from a sheet, and a wrong byte in a snapshot, failed in each of three batches.

## What was only read

None of these seems to let a save commit a part that is unsynced, unread or missing. No fault was aimed at them.

- **The early hedge** (`far_behind`) can win before healthy servers have answered. But `RebuiltInstead` leads back to storing, so the next round seals and confirms all parts.
  The early return in `ask_each` would drop those servers' answers. It cannot be reached from there, since that hedge needs a round in which nothing has failed or is lacking.
- **The return of many servers** (`returns.rs`) ends a rebuild without a seal. It gives an error, which also begins a new round.
- **A second copy** is withdrawn only once another write of that stripe has been answered, and the group names that one.
- **A server that stops reading** for an ended attempt notes a stripe as read only after the read. The sync comes before the point at which it can stop.
- **A recovery that clears every rendezvous** touches nothing that a commit depends on, and a root that sees the new generation writes its own again.

## Not tried

Snapshots from C and Fortran, restarts on several real machines, and the golden stores' clusters.
