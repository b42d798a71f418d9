# Each thread finds out whether to copy past the cache

## The problem

A restart copies pieces of 4 KiB or more into the application's memory with stores that [bypass the cache](strands.md). On an EPYC, `large-node` then restarted at 0.87 of its limit.
On a Xeon it reached 0.35, and a quarter of the whole program's profile was that one instruction, `movntdq`. That is about 120 ns for each line, or one whole trip to memory.
Plain reads on the same Xeon gave 15 to 16 GB/s, so ordinary stores are not slow there.

**No Intel machine could be had for this work.** So the cause on the Xeon is not known, and nothing below was measured on one.

## The options

A small program copied rows from 512 KiB of cache into 256 MiB or more for each thread. The figures are GB/s, the better of two rounds.

| rows of 8,136 bytes | `memcpy` | past the cache, a fence for each row | a fence for each 512 KiB | the same, with a line's loads before its stores | with AVX2 | with AVX-512 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Zen 3, idle, 1 thread | 12.7 | 15.4 | 19.6 | 18.4 | 19.9 | |
| 16 threads | 41.3 | 38.5 | 38.9 | 37.9 | 33.6 | |
| Zen 5, busy, 1 thread | 25.0 | 25.8 | 37.0 | 38.6 | 39.2 | 38.8 |
| 8 threads | 37.3 | 46.6 | 49.4 | 49.4 | 49.3 | 48.7 |

`rep movsb` was as fast as `memcpy`, and so were ordinary stores with `prefetchw` ahead of them, within a fifth.

| | for | against |
| --- | --- | --- |
| always `memcpy` | the least code, and safe on the Xeon | one core copies a third more slowly on AMD. A restart on six nodes took 656 and 677 ms, against 600 and 667 |
| wider stores | a whole line in one store cannot leave the core in parts | no gain on AMD, and only a guess at the Xeon's trouble |
| a table of processors | | one Xeon has been seen, and its hypervisor may be the cause |
| **time both ways, and use the faster** | needs no knowledge of the cause | a clock, and about 60 lines |

## What was built

`sheaf/past_cache.rs` copies in laps of 256 KiB, with one fence for each. A thread tries the other way after 1, 2, 4 and up to 256 laps, and changes if that was faster.
So about 10 of a rank's first 500 laps go the slower way. Ordinary stores must win by a fifth, since they also use bandwidth that other cores want. Snapshots use the same code.

To stand in for the Xeon, a trial put a fence after every second line that went past the cache. These are single runs of `large-node` with bound ranks, on the idle Zen 3, whose plain reads gave 15.8 to 16.5 GB/s.

| GB/s of a restart | as it is | with those fences |
| --- | ---: | ---: |
| always past the cache | 12.2 | 10.1 |
| always `memcpy` | 11.9 | |
| timed | 11.8 | 11.5 |

On another host of that kind, a fence for each row gave 14.7, one for each batch 14.7, and `memcpy` 15.2.
In [the last comparison](few-nodes.md#against-82c256a9) the restart had 0.85 of its limit, and 0.83 before.
So on AMD this case gains nothing from any way: it waits for [a lock in the kernel](few-nodes.md#what-is-left), as its limit does.
If `memcpy` is as near to the limit on the Xeon as it is here, the restart there is now above 0.7 of it. That is a prediction.

Pieces of 512 bytes to 4 KiB gained nothing in the pattern `mixed` by going past the cache, so they still do not.
