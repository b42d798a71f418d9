# A node that wants all of a range reads it as it lies

## The problem

On one node, [a restart of short runs on other ranks](layouts.md#on-an-idle-machine) took 3 to 59 times as long as ADIOS2's, and up to 4.9 times as long as before layouts.

A profile with 16 ranks showed why. Since layouts, tiny pieces have fingerprints, and a node that reads the whole file has the fingerprint of the node that saved it. So the planner made one task
for the node, no rank found a strand, and one walk listed, sorted and laid out all 16.8 million pieces. The busiest core had 1,075 of 2,835 ms. Before, eight tasks had done that side by side.
Each window then read each segment's index up to three times, one segment at a time, and its bytes crossed the ranks' sockets.

## The options

| | for | against |
| --- | --- | --- |
| eight tasks again | one line | it would only restore 800 ms, and still sorts every piece |
| routes: join each stored list with each reader's, and keep that for arrays which share both | nothing is decoded for later arrays | a route takes 8 bytes or more a cell, and the join is itself a merge. Plain pieces gain nothing. Not built |
| **sheets: a window that has its range as the file does** | the join is an address. Each side reads only its own list, once | it reads all of its range, so it suits only a node that wants nearly all of that |

The merge stays for cells that several nodes want, for separate aggregators, and for readers that want little of what is stored. So sheets replace no code, only most of its use on one node.

## What was built

| change | what it gains |
| --- | --- |
| sheets, with one small request for each rank | most of the gain on other ranks. Not timed by itself |
| a long index is read once for each window, in the memory that its excerpt takes, and kept whole if all of them fit | not timed by itself. Keeping them whole took a test of 24 segments from 1.51 bytes read for each restored to under 1.5 |
| cells of 4 and 8 bytes are copied without a call, and ranks gather tiny pieces in their cache before they place them | not timed by itself. Before it, filling took 28 ns a cell and dealing 32, on a busy machine. After it they took 8 and 26, on an idle one |
| each rank takes its own fingerprint | not timed by itself. It is most of what halved a map's first call |
| the leader checks long lists on all cores, which ranks now offer as they join | a first save of plain pieces went from 324–342 ms to 165–180, and their restart on other ranks from 642–685 to 495–509. A map's went from 230–249 to 217–239 |

## Measured

An idle machine of 32 cores ran da1aa088 and this change in turn, three times each, with `bench/yardsticks/ways`, a folder in memory and the `quick` profile. 32 ranks save, and 24 read. Every byte was checked.
Each figure is the median in milliseconds, with the range. ADIOS2's are one run, on the same machine.

| case | | first save | restart | on 24 ranks | over ADIOS2 | aim |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| sorted cells by a map | before | 125 (108–145) | 135 (130–158) | 1,564 (1,305–1,598) | | |
| | after | 77 (65–81) | 77 (67–96) | **220** (217–239) | 4.3 | 2 |
| | ADIOS2 | 17 | 18 | 51 | | |
| the same as pieces | before | 343 (313–367) | 349 (305–375) | 3,717 (3,479–3,965) | | |
| | after | 172 (165–180) | 155 (151–177) | **506** (495–509) | 9.9 | 3 |
| shuffled cells | before | 172 (163–186) | 147 (141–183) | 1,528 (1,466–1,553) | | |
| | after | 91 (88–95) | 85 (84–90) | **237** (230–266) | 4.3 | 2 |
| 323 fields | before | 100 (91–103) | 89 (88–90) | 952 (911–1,078) | | |
| | after | 50 (45–68) | 46 (43–62) | **125** (101–132) | 3.2 | 2 |
| 400 variables | before | 48 (38–49) | 33 (31–49) | 89 (80–99) | | |
| | after | 32 (26–42) | 31 (28–35) | 89 (60–97) | 2.7 | 1.0 |
| columns of 1 KB | before | 83 (83–90) | 94 (90–108) | 254 (231–273) | | |
| | after | 71 (70–75) | 83 (82–83) | 183 (175–212) | 1.3 | 1.0 |
| 2 GB of long rows | before | 112 (108–125) | 137 (132–140) | 323 (322–369) | | |
| | after | 120 (109–122) | 138 (130–139) | 305 (301–309) | 0.90 | 0.5 |
| 8 MB | before | 23 (22–25) | 21 (18–22) | 16 (15–17) | | |
| | after | 22 (21–22) | 19 (18–19) | 17 (16–17) | | |

**Single cells restart six to eight times as fast, and every aim is still missed.** 09a346f2 was not run again. In [its own runs](layouts.md#on-an-idle-machine) it took 798, 809, 926, 739, 86, 418, 353 and 23 ms,
so only the 400 variables have not gained on it. They are level, within the noise.

## What else was tried

Each figure is the median of three runs on 24 ranks, on that machine.

| sheets | map | pieces | 323 fields | 400 variables | columns | long rows |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| **8 MiB** | 220 | 506 | 125 | 89 | 183 | 305 |
| 4 MiB | 270 | 490 | 112 | 63 | 215 | 299 |
| 2 MiB | 325 | 422 | 117 | 70 | 246 | 473 |
| 1 MiB, 32 at a time | | | | | 429 | 535 |
| 8 MiB, each on a thread that makes its own reads | 148 | 368 | 108 | 58 | | |
| the same with 4 MiB | 166 | 317 | 115 | 62 | | |
| the same with 2 MiB | 173 | 335 | 116 | 92 | | |

**The guess was that smaller sheets would win**, since more are on their way and they fit a cache. They lose where rows are long. That was not profiled, but each segment's read is rounded to blocks of 64 KiB, and each sheet costs a request to each rank.

A thread for each sheet gains up to a third. It is not in the product: it suits only a folder in memory, since its reads follow each other, and it has not been through the simulator. It is the next step, and is kept in the commit "Try a thread for each sheet, behind settings for trials".

## What is left

From profiles with a thread for each sheet of 4 MiB, in which a map took 184 ms and pieces 389:

- **Half of a map's time passes before the first byte is read.** About 15 ms make the map, 30 send and check its lists, and 25 take fingerprints, which on other ranks only show that the node has all the bytes.
  For about 30 more hardly a core works, which was not traced. The first sheets get their shared pages then.
- **Ranks gather at 26 ns a cell**, three times what filling takes. Each rank touches a third of a sheet's cache lines, so together they read it eight times. Routes would mend that, and sheets cannot.
- **Plain pieces keep only 2 to 10 cores busy.** Their indexes do not fit in memory, and a few are read at a time.
- **Long rows are copied twice**, into the slot and out of it. The aim would need ranks that read for themselves.
- A node that wants all that one node saved is one task. If its pieces are tiny and over 256 bytes apart, it gets no sheets, and still walks them on one core. Restarts on several nodes were not timed.
