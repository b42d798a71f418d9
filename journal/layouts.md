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

At a load of 20 to 95, before the two changes under the wrong guesses, a later save took these milliseconds:

| case | before | after | ADIOS2, in the run after |
| --- | ---: | ---: | ---: |
| sorted cells by a map | 377 | 31 | 20 |
| shuffled cells | 392 | 54 | 17 |
| plain pieces of 8 bytes | 384 | 53 | 20 |
| 400 variables | 81 | 26 | 21 |

### On an idle machine

09a346f2 and d3574935 ran in turn, three times each, with 32 ranks on 32 cores, a folder in memory and the `quick` profile. Both had d3574935's yardstick, without its Fortran part.
Each figure is the median of the three runs in milliseconds, with their range. ADIOS2's are from d3574935's runs. The machine's host was busy in the first pair, which has most of the worst figures.

| case | | first save | later save | restart | on 24 ranks |
| --- | --- | ---: | ---: | ---: | ---: |
| 2 GB of long rows | before | 141 (136–141) | 137 (119–141) | 159 (158–168) | 353 (351–359) |
| | after | 149 (126–154) | 123 (113–126) | 155 (154–160) | 358 (335–408) |
| | ADIOS2 | 191 (171–219) | 177 (172–210) | 188 (180–225) | 376 (360–378) |
| the same as pieces | before | 141 (130–157) | 129 (113–148) | 152 (147–173) | 369 (357–410) |
| | after | 136 (134–147) | 122 (117–125) | 151 (147–163) | 372 (370–384) |
| 8 MB | before | 31 (22–35) | 18 (13–18) | 26 (19–27) | 23 (18–24) |
| | after | 27 (25–30) | 18 (17–18) | 21 (20–27) | 18 (18–23) |
| | ADIOS2 | 13 (8–22) | 6.2 (5–21) | 6.1 (4.8–12) | 4.4 (3.9–4.7) |
| 400 variables | before | 131 (117–145) | 98 (86–98) | 130 (113–172) | 86 (81–90) |
| | after | 43 (42–47) | 26 (25–28) | 46 (45–53) | **119 (109–148)** |
| | ADIOS2 | 34 (24–54) | 25 (20–162) | 26 (26–45) | 37 (35–44) |
| sorted cells by a map | before | 858 (801–863) | 392 (387–405) | 808 (764–826) | 798 (789–1,020) |
| | after | 172 (159–187) | 29 (28–29) | 164 (140–177) | **1,562 (1,387–1,706)** |
| | ADIOS2 | 32 (20–95) | 22 (20–33) | 20 (19–44) | 67 (62–78) |
| the same as pieces | before | 839 (815–954) | 402 (389–414) | 776 (729–808) | 809 (752–839) |
| | after | 371 (365–375) | 38 (38–39) | 364 (346–365) | **3,956 (3,912–4,482)** |
| shuffled cells | before | 840 (822–857) | 404 (396–407) | 784 (781–843) | 926 (790–990) |
| | after | 172 (164–190) | 39 (36–42) | 167 (166–217) | **1,726 (1,722–1,738)** |
| | ADIOS2 | 28 (22–28) | 24 (18–27) | 22 (18–27) | 80 (71–81) |
| 323 fields | before | 848 (730–956) | 333 (329–351) | 768 (685–802) | 739 (717–850) |
| | after | 101 (92–113) | 31 (30–35) | 104 (101–115) | **1,225 (1,029–1,230)** |
| | ADIOS2 | 24 (19–24) | 17 (17–24) | 24 (23–30) | 40 (39–47) |
| 1 GB of columns of 1 KB | before | 143 (122–164) | 80 (75–82) | 178 (142–179) | 418 (404–527) |
| | after | 98 (89–106) | 72 (71–72) | 110 (94–113) | 261 (261–286) |
| | ADIOS2 | 65 (51–141) | 58 (49–85) | 69 (67–69) | 154 (149–154) |

**Long rows are no slower, but a restart of short runs on other ranks is.** It takes 1.4 times as long for the 400 variables, 1.7 to 2.0 times by a map of single cells, and 4.9 times as plain pieces of 8 bytes.
No two of those ranges overlap. The sums of processor time above did not show it. [Sheets](sheets.md) have the cause, and mended it.

A later save of single cells is 10 to 14 times as fast as it was. Still, only one of these aims is met. Each is a time over ADIOS2's.

| | measured | aim |
| --- | --- | --- |
| sorted cells by a map: a later save; a first one; a restart on other ranks | 1.3; 5.4; 23 | 1.0; 2; 2 |
| the same as pieces | **1.7**; 12; 59 | 2; 5; 3 |
| 400 variables: a later save; a restart | 1.04; 1.8 | 0.9; 1.0 |
| a later save of 8 MB | 2.9 | 2 |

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
