# Every core, in the background and for reading back

## The problem

`bench/yardsticks/ways` showed three kinds of work that still fell on a leader's one core. A snapshot of 2 GB cost a model on 32 bound cores 1,227 ms, where a thread in each rank costs 124.
With `SHEAF_KEEP=1` a save took 379 ms, where a bare write and read-back take 198. A save of 2% took 249 ms, nearly all of it to check the other 98%.

## Why the cores were withheld

[Strands](strands.md) assumed that a computing rank needs its core, and said that this had not been measured. But a model's ranks wait for each other, so it loses what its busiest core gives.
The rule protected nothing else:

| it might have protected | why it does not |
| --- | --- |
| the bound on memory | a strand's windows come out of the aggregator's budget, whoever waits meanwhile |
| the model's cores from compression | `auto` already takes only idle time, by each rank's own cores |
| a rank that is short of memory or descriptors, or is starved by the model's threads | its strand fails or is late, and the leader moves its bytes in windows, as before |

So the rule is gone. So is the least size for an offer, which was there to spare a message. An offer is now made once in a job, where a large job withdrew and renewed it around each call without bytes.

## The snapshot

**Halos stay behind.** They were copied so that each array took one `memcpy`. Rows of 4 KiB or more are now stored past the cache, as in a restart. The two together took the pause from 77 ms to 38. They were not timed apart.

**Huge pages** had [failed once](background.md#a-wrong-guess-huge-pages), taking up to 3.3 s on a machine whose memory was in small pieces. Now 2 MiB are timed in small pages, and huge ones are asked for
2 MiB at a time until they have lost the time of four such steps. So a bad machine costs one slow step. With the smaller copy, the first pause fell from 182 ms to 78. Fortran's copies get the same memory.
Only a unit test has met slow huge pages: no machine was fragmented for it.

## Reading to check

| | for | against |
| --- | --- | --- |
| Each rank reads its own strand back | 211 ms in a trial, of a limit of 200 | serves only strands, so not partial saves, `flat` or large jobs. A second place would decide what has been read, and when a read is stuck |
| **The leader reads on the ranks' cores** | one mechanism for all that a save reads to check. Its order, errors and time limits stay as they were | a rank's core may be on another socket than the pages |

The second was built (`folder/read_through.rs`). As many indexes are in memory as before, and each is cut into portions of four stripes. One portion runs for each rank, up to 32, so the cost is one stripe a rank,
of the 4 MB that promise 18 gives it. Under a limit on memory, nothing is spread. Every file is still dropped from the cache and read after its sync, and an inherited one is still synced after its read.

## Python and Fortran

Python took about 30 µs to describe a block, in tuples, lists and their collection. A cache by the block's identity would serve only programs that keep their blocks, and a block's lists can change.
So the native part now reads a plain block itself, and leaves any other, and every error, to Python. A checkpoint's `arrays` are built only if they are needed.
The first version gained nothing in the yardstick: arrays over the memory of ctypes spell out their byte order, and were not taken as plain.

Fortran's row had measured `add_fields`, which copies. With `sheaf_lend` it needed only to size its list once, which was not timed by itself. About half of what is left is page faults, since a loan has 2.8 KB.

## What it gave

`ways` with 32 bound ranks on 32 virtual cores of an EPYC, built without link-time optimisation. Three runs of da1aa088 in turn with three of this work. The second of these lost 129 processor seconds to its host.
Milliseconds, in memory. The limits and peers are from the new code's runs.

| | before | now | beside | ratio in each run | aim |
| --- | --- | --- | --- | --- | --- |
| a snapshot of 2 GB: time lost | 1,190, 1,227, 1,262 | 136, 164, 128 | a thread a rank: 124, 133, 121 | 1.10, 1.23, 1.06 | 1.25 |
| until durable | 2,590, 2,549, 2,557 | 291, 363, 277 | 199, 224, 199 | 1.46, **1.62**, 1.39 | 1.5 |
| the pause | 78, 77, 75 | 37, 41, 38 | 64, 67, 62 | | |
| the first pause | 188, 180, 182 | 78, 81, 78 | 79, 103, 79 | | |
| `SHEAF_KEEP=1` | 379, 381, 358 | 231, 254, 225 | a bare read-back: 198, 210, 197 | **1.17, 1.21, 1.14** | 1.1 |
| a save of 2% | 254, 249, 244 | 89, 92, 79 | a full restart: 138, 155, 134 | 0.64, 0.59, 0.59 | 1.0 |
| Fortran, lent: 2 GB | | 117, 114, 107 | C: 115, 112, 103 | 1.02, 1.02, 1.04 | 1.05 |
| 2,000 variables | | 44, 53, 44 | C: 37, 44, 35 | 1.19, 1.20, 1.26 | 1.3 |
| the same by `add_fields` | | 55, 74, 55 | | | |
| Python, 2,000 variables | 139, 129, 130 | 43, 51, 43 | C | 1.16, 1.16, **1.23** | 1.2 |
| 8 MB | 19, in one run under `perf` | 14, 13, 13 | ADIOS2: 3.4, 6.7, 3.7 | **4.1**, 1.9, **3.5** | 2 |

One run each, in the same series:

| | before | now | beside |
| --- | ---: | ---: | ---: |
| on the disk: `SHEAF_KEEP=1` | 1,528 | 1,260 | 1,260 |
| a save of 2% | 760 | 584 | a full restart: 699 |
| a snapshot: time lost; until durable | 372; 1,624 | 196; 1,644 | 112; 1,524 |
| four nodes: a save; `SHEAF_KEEP=1`; 2%; a snapshot's time lost | | 130; 256; 95; 125 | |
| ten servers on the same cores: a save; a snapshot's time lost | | 510; 446 | |
| 20 GB: a save; its restart; on other ranks | | **6,410**; 1,238; 2,926 | |

## The misses

**`SHEAF_KEEP=1`** is as far over its limit as a plain save is, by 20 to 25 ms. The read-back adds 116, 142 and 122 ms, and the bare one 107, 116 and 119. In a profile, 55% of all samples are at the release of a spin lock in the kernel.
The same files are read again in about 60 ms by a partial save. So it is probably the first read of a page of tmpfs, which moves it to another list.

**8 MB** is one window and one file. The leader's core is busy throughout, and no function has a fifth of it: the release of spin locks leads, as in waking a thread, with the file's pages and the checksums behind.
Strands of 250 KB would spread the bytes, but make 32 files of one in every small save, which a parallel file system pays for. That was not tried.

**A snapshot of 100 MB in 400 variables** is durable after 104 to 131 ms, where the threads take 26 to 46. The model loses about 20 ms, and 8 with the threads. The guess is that each message waits for a time slice on a busy core.

**20 GB** saved five times as slowly for each byte, and restarted at the usual rate. That was the run which lost time to its host, and the yardstick had touched only 24 GB of the machine's memory beforehand, of about 85 that it used.
It now touches more. In three further runs, of 71a6b792, a later save took 3,087, 1,120 and 1,165 ms, beside 2,167, 1,137 and 973 for a file for each rank. The restart took 2,758, 1,390 and 1,337,
beside 2,389, 1,159 and 1,289. The host was busy in the first. So the cost of a byte is that of 2 GB, and the fivefold was not Sheaf's.

**A restart after five saves of 2%** takes 335 to 392 ms, before and after, where one of a full save takes 138. It cannot use strands.

### The disk is a miss

Saves of 2 GB took 628, 676 and 595 ms, beside 462, 529 and 448 for a file for each rank: 1.3 times, with an aim of 1.1. Restarts took 699, 700 and 643, beside 429, 427 and 394: 1.6 times, with an aim of 1.2. Nothing here changed them.

- **A wrong guess** was `fallocate`, which the limit uses. On a busy machine, its saves of 1 GB took 321 to 489 ms with that and 357 to 536 without.
- **The profile shows compression**, which nobody had expected of these bytes. They are random numbers between -1 and 1, whose exponents shrink, by 9% of the whole. Zstandard's two busiest functions have 28% of a save's samples, and one has 20% of the restart's.
  Each of 32 strands sees a 32nd of the disk's rate, and an idle core, so `auto` finds that it pays.
- `auto` allows compression three times the time that it spares, since the two overlap. A strand with one window overlaps nothing of its own. And it reads encoded bytes 1 MiB at a time, for lack of room, where it reads plain ones by 4.

Those three runs also had the row `compress=off`. The host disturbed each of them, the first most:

| ms | a later save | its restart |
| --- | --- | --- |
| a file for each rank | 635, 587, 1,394 | 534, 500, 384 |
| `auto` | 668, 701, 615 | 879, 989, 666 |
| `off` | 1,903, 661, 504 | 537, 602, 502 |

The saves are too uneven to judge. But **`auto` made every restart slower, by 1.3 to 1.6 times**, and without it a restart takes 1.0 to 1.3 times the limit. So the rule should count a restart's cost, and leave alone what shrinks so little. It has not been changed.
With all cores busy, when `auto` compresses nothing, Sheaf was still about 130 ms behind in a save of 1 GB, but that is partly its wait for cores.
