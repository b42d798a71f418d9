# Boxes and maps are repeats of shared patterns

## The problem

Maps and boxes were expanded into rows, at 24 bytes each. A node's leader counted, fingerprinted and merged every row, and pieces under 1 KiB got no strand,
and under 256 bytes no gathering. A mesh of single cells took 18 times ADIOS2's time, and 323 fields of 126 MB took gigabytes.

## Which order to store

| option | for | against |
| --- | --- | --- |
| the order of the rank's memory, with the map beside it | a save is one plain copy | Entries would no longer be sorted ranges. Every reader (a restart, `export`, the mount, compaction, `flat`, `verify`) would need a second way to find bytes. A reader of a range needs the inverse of each rank's permutation, and then a checksummed block of 64 KiB for each cell, so memory or reads are unbounded |
| **ascending file order, with the map as a shared pattern** | every reader stays as it is, and a range of the file is one span of each segment | a shuffled map is gathered through its permutation at each save |

The first was judged on paper, and not built. The yardstick prices what it would gain: `cells` has sorted ids, so its save is the plain copy, and `shuffled` is the same cells in no order.

## What was built

- **`Extents` has repeats** (`core/extents/`). A pattern has up to 2,048 ranges, in units, so that arrays of all types share it. A repeat lays it into the file at even steps.
  Seeking, counting and slicing take logarithmic time. A map is many small patterns and not one, so that a slice, a message or an excerpt holds only those that it meets.
- **A table has two sides** (`core/table/`): file to packed position, and packed position to memory. Each is compressed by itself. That also serves plain lists: a sorted one is one span of memory.
  A long list of tiny pieces is cut into patterns too, so that windows share them and copy nothing.
- **The leader** gets each pattern once, and counts a cell by two seeks.
- **Fingerprints still take time for each piece**, once for each list, on the leader's threads. A product of (key + offset) cannot be shifted. A sum of key^offset can, but stored checkpoints have the product,
  and the leader would have to keep both.
- **An index has a directory** and holds each pattern once (version 3). It is still one blob, so parity, rebuilding and `verify` did not change. It may take 4 MiB of its writer's memory, in place of 128 KiB.
  Separate blobs for a second level would have needed all of those to follow them.
- **Rows of 4 KiB or more are spelt out**, as before. So their checkpoints keep their earlier format.

## Figures

These are from `bench/yardsticks/ways` with 16 ranks, a folder in memory and the `quick` profile, on a machine that others kept at a load of 150 to 300. So they are
milliseconds of processor time, summed over the ranks. A first save includes making the map. Each is one run, or the range of two. Before is 09a346f2, and neither side has the scattered restart's survey.

| case | first save | later save | restart | on 12 ranks |
| --- | ---: | ---: | ---: | ---: |
| 16.8 million shuffled cells by a map, before | 4,048 | 1,975 | 3,801 | 3,348 |
| after | 1,038 to 1,118 | 346 to 360 | 958 to 1,058 | 2,818 to 3,067 |
| the same on 8 nodes, before | 6,560 | 2,392 | 5,884 | 5,137 |
| after | 1,088 | 363 | 975 | 3,612 |
| 400 variables with short rows, before | 494 | 327 | 446 | 245 |
| after | 210 to 282 | 152 to 158 | 158 to 183 | 255 to 402 |
| the same on 8 nodes, before | 1,101 | 536 | 1,132 | 643 |
| after | 750 | 267 | 352 | 628 |

A later save of sorted cells went from 2,259 to 170, of 323 fields from 2,280 to 270, and of plain pieces of 8 bytes from 2,400 to 338. So storing the order of memory would gain at most half of a shuffled save.

There are no times from an idle machine. At a load of 20 to 95, before the two changes under the wrong guesses, a later save took these milliseconds:

| case | before | after | ADIOS2, in the run after |
| --- | ---: | ---: | ---: |
| sorted cells by a map | 377 | 31 | 20 |
| shuffled cells | 392 | 54 | 17 |
| plain pieces of 8 bytes | 384 | 53 | 20 |
| 400 variables | 81 | 26 | 21 |

## Wrong guesses

- That compact lists would be enough for a restart on other ranks. It first took 1.6 to 2.6 s, against 0.7 to 0.8 before. A reader by ranges walked each stored extent four times:
  to find the span of a window, then that of each read, to look for holes, and to copy. It now seeks for the first three. That took its processor time from 5.7 s to 2.9, against 3.5 before.
- That an iterator of spans would do for the copy. Its state went through memory at each piece, and took 43% of a later save's samples. A visitor whose loop has its state in locals took that save from 530 to 350 ms of processor time.
- That the trial which only lowered the threshold was slow to restart because of the order. Readers have 6 MiB for the indexes of all segments, and each index was read whole for each stretch.

## What is left

- Beyond the cap on strands (1,024, and 4 for each server), a node's leader still merges its ranks' pieces in every save, and the index spells out the result. No byte goes between nodes.
- A segment still ends when its lists fill that room, which is about 2 MiB of plain extents, or a map of 1.5 million runs.
- A restart of tiny pieces on other ranks goes by ranges, and so opens every segment of its band. It used to read a dense file. That was measured on no more than 8 nodes.
- A load with ghosts asks for other bytes than were saved, so it is a restart on another grid.
