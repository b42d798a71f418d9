# Saving in the background

A model should stall for at most 1.5 times a copy of its arrays into memory that is reused, and
success must still mean durable. The figures come from `bench/scripts/stall.rs` on a 32-core machine that
other work kept at a load of 80 to 120, so they are noisy. All are in
[results/background.txt](results/background.txt).

## The same call, on another thread

| way | |
| --- | --- |
| a task on the rank's runtime | that has one thread, which also keeps the node's leader alive; sorting a large table there would look like silence |
| progress only inside `test` | a model that forgets to call it holds up every other rank |
| **a thread that makes the ordinary call** | chosen: there is no new protocol, so the simulator and the fault runs cover it |

Only the last was built. The stall is the copy, a check of the blocks, and starting the thread. The
table is built afterwards. Each array is copied whole, halo and all, in one `memcpy`.

`begin` cannot fail. If it could, on one rank, the others would wait for that rank. So a bad argument,
or no memory for the snapshot, is carried into the call, and all ranks learn of it from `wait`.
`test` takes nothing away, because ranks see the end at different times, and anything that depended on
whether a rank had seen it would differ between them.

## The stall

Medians of eight saves after the first, in two runs.

| ranks | each has | copy, ms | stall, ms | ratio | first stall, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 268 MB in 16 arrays | 65.8, 55.8 | 63.2, 57.1 | 0.96, 1.02 | 140, 129 |
| 1 | 134 MB in 1 | 20.1, 23.4 | 17.1, 20.2 | 0.85, 0.86 | 95, 78 |
| 4 | 67 MB in 4 | 16.9, 22.2 | 14.7, 17.5 | 0.87, 0.79 | 34, 36 |
| 1 | 55 MB in 500 | 11.2, 16.8 | 15.3, 16.6 | 1.37, 0.99 | 40, 39 |
| 1 | 17 MB in 8 | 3.5, 3.4 | 3.6, 3.5 | 1.02, 1.03 | 11, 11 |
| 1 | 1 MB in 4 | 0.23, 0.21 | 0.22, 0.23 | 0.96, 1.11 | 0.6, 0.6 |
| 1 | 33 KB in 1 | 0.01 | 0.06 | 9.4, 9.5 | 0.1, 0.1 |

A ratio below 1 is no gain: both sides are a `memcpy`. The aim is missed in two cases. The fixed cost of
about 50 µs is more than a copy of a few kilobytes. And the first snapshot takes 2 to 5 times the copy,
since its memory is new. A save that begins before the last has ended also waits for that.

## A wrong guess: huge pages

They were meant to spare the first snapshot its page faults. For 134 MB it took 465, 3,292 and 653 ms
with them, in runs that alternated with 155, 145 and 204 ms without; two earlier runs with them had
taken 121 and 44 ms. The likely cause is that the kernel stops to compact memory when a busy machine
has none in large pieces. Later snapshots were no faster. So the mapping has small pages, and is
populated in one call: 95 and 78 ms.

Snapshots have since taken huge pages again, a step at a time and only while they are faster, and they leave out halos. [Every core](every-core.md#the-snapshot) has that.
