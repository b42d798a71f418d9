# Tiny pieces

128 MiB in pieces of 4 to 16 bytes is 13 million pieces, so everything is paid by the piece. The aim
is 1.5 times the better of ROMIO and OMPIO, within the memory limits, and to describe a repeated
layout only once. Times are from a quiet 32-core machine, and are all in
[results/tiny-pieces.txt](results/tiny-pieces.txt). Profiles are from a busy one.

## What the profile showed

- An aggregator sorted every piece twice, and kept 16 bytes for each until its window was written.
  So a window was closed at 65,536 pieces, or 640 KB: 1,923 writes for a save, and a message to
  every rank for every window.
- A leader counted and listed all its pieces again in every call: 25 ms of planning, and 0.2 bytes on
  the wire for each byte.
- The largest single item was `memcpy`, at 14%. I took that for the cost of calling it for 8 bytes.
  Most of it was in the ranks, where every unsorted piece is a cache miss.
- I suspected the rank's sort. It is 3% of a series, and only the first save pays it.

## What changed

**One sort.** Listings stay compact until the horizon passes them. Then their pieces are dealt into
as many buckets as there are pieces, which leaves almost nothing to compare. A bitmap of the covered
bytes would need no sort at all, but only where the file is dense, so it would be a second path.

**Compact windows.** A rank's places in a window are a list of extents like any other, at two or
three bytes each. A window now takes 262,144 pieces, and a save is 576 writes.

**Prefetching.** A rank asks for the piece that is 16 ahead. That took a sixth off the time in
copying, less than I had hoped.

**Editions.** A leader numbers every change of its ranks' lists. It keeps its last census, and an
aggregator keeps up to 20 MiB of listings, each with the edition that it came from. In each call an
aggregator's first request to a node names that edition, and if it stands, nothing more is asked.
Keeping whole windows would also spare the merge, but a window depends on the layers that are being
folded, so a file with holes would never repeat.

Milliseconds, medians of three runs. *Later* is the second and the third save.

| pattern | ranks | first save: before | after | later: before | after | restart: before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tiny` | 32 | 422 | 366 | 311 | 213 | 319 | 288 |
| `tiny8` | 32 | 414 | 360 | 308 | 228 | 309 | 280 |
| `tiny` | 256 | 567 | 411 | 445 | 250 | 391 | 283 |
| `tiny8` | 256 | 579 | 397 | 471 | 258 | 426 | 272 |

Planning a repeated layout went from 25 ms to 3. Twice the lookahead, or half the pieces in a window,
moved later saves by 7% at most, which is within their spread. The first save gained least: the
ranks' sorting and describing, about 85 ms at 32 ranks, is as it was.

A repeated layout costs no list bytes for a cell that returns to an aggregator that has seen it, and
a test shows exactly none with one aggregator. But idle aggregators take cells from busy ones, and
not the same each time. On the busy machine the wire went from 2.26 bytes a byte to between 2.05 and
2.19 in later saves, where none would be 2.0. A miss costs only time, so the schedule ignores this.

## Against MPI-IO

On the busy machine, in turn, `tiny8` at 32 ranks took 375 and 392 ms in two rounds, against 832 and
908 ms for the best of ten settings of ROMIO, whose sorting is not timed. That is 2.2 times, but a
busy machine is hard on MPI's spinning. The quiet machine's comparison, in [speed.md](speed.md), is less kind: a
repeated layout is 1.7 to 4.0 times the better peer, but a first save at 32 ranks is only level with it.

## The first save

At 32 ranks it takes about 350 ms, where the target needs 220, and a repeated layout already takes 200. A profile
of `tiny8` showed no single cause. A third of the processor time comes before the transfer, when each rank goes
through its list and its table of 12 MB eight times, and the leaders count. Of the rest, the aggregators' merging
and cutting are the largest part.

Two of those passes only added up the pieces, which is now done while they are checked. Making a rank's demand
takes 115 samples where it took 318, which is about 8 ms. **In the whole save that cannot be seen**
([six runs in turn](results/speed-profile.txt), on a host that kept the machine waiting; this also has
[turns](speed.md#windows-that-take-turns-built-and-removed)):

| first save, ms: median (worst) | before | after |
| --- | ---: | ---: |
| `tiny` | 456 (517) | 472 (498) |
| `tiny8` | 448 (476) | 426 (467) |

So the target is still missed. Meeting it would take a table and a merge that do not handle every piece by itself,
such as strides for regular patterns, and that would do nothing for `tiny`.

## Memory on hostile patterns

Peak resident sizes in MB, with a C program and two aggregators, whose limit is 256.

| | ranks, nodes | pieces a rank | the library | its limit | an aggregator |
| --- | --- | --- | --- | --- | --- |
| all read the same chain of overlapping pieces | 8, 2 | 4,000,000 | 813 | 1,312 | 63 |
| all read every other byte | 32, 8 | 2,000,000 | 1,761 | 3,200 | 59 |
| the same | 1,024, 16 | 30,000 | 2,635 | 7,127 | 47 |
| single bytes, 8 GiB apart, saved three times and read | 8, 4 | 3,000,000 | 858 | 1,312 | 62 |

The first was over its limit until this was measured: see [footprint.md](footprint.md).
