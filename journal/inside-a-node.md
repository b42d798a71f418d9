# Inside a node: a socket, shared memory, or `process_vm_readv`

## The problem

An aggregator asks a node's leader for a parcel, whose bytes lie in the memory of several ranks.
Where the disk is the limit, how they reach the leader hardly matters. But a small compute node
runs its ranks, its leader and an aggregator on a few cores, and there the processor is the limit.
In a profile of 16 ranks on two cores, the kernel's copies and wake-ups took more time than packing
and checksums together.

## The options

All three were built, behind `SHEAF_INSIDE`. Commit 8360a90 has them, and 27eb265 removes two.

| way | how a share reaches the leader | copies | wakes the rank |
| --- | --- | --- | --- |
| socket | the rank packs it, and sends it over a local socket | 3 | yes |
| shared | the rank packs it on a *tray*, 1 MiB of `memfd` that the leader maps too and sends from | 1 | yes |
| readv | the leader keeps a copy of each rank's table, and reads the pieces itself | 1 | no |

Saves, on a quiet 32-core virtual machine, with the servers on tmpfs so that no disk hides anything.
Each figure is the median of three runs, each the median of three saves after a first. Processor
time is that of the ranks with their leaders. A save is 1 GB, or 0.3 to 0.4 GB on two cores; of tiny
pieces, 16 MB or 8. [Raw results](results/inside-a-node.txt), from `bench/scripts/processor.py`.

| pattern | ranks / nodes | cores | socket, ms | shared | readv | socket, CPU s/GB | shared | readv |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cirrus | 32 / 8 | 32 | 331 | 294 | 271 | 2.64 | 1.81 | 1.47 |
| shuffled | 32 / 8 | 32 | 343 | 312 | 276 | 2.62 | 1.78 | 1.41 |
| records | 32 / 8 | 32 | 338 | 299 | 252 | 2.55 | 1.77 | 1.43 |
| skewed | 32 / 8 | 32 | 466 | 773 | 323 | 2.31 | 1.76 | 1.18 |
| tiny | 32 / 8 | 32 | 56 | 57 | 108 | 23 | 22 | 106 |
| cirrus | 256 / 8 | 32 | 374 | 323 | 268 | 3.79 | 3.08 | 1.68 |
| shuffled | 256 / 8 | 32 | 362 | 342 | 264 | 3.65 | 3.13 | 1.63 |
| records | 256 / 8 | 32 | 364 | 360 | 268 | 3.89 | 3.69 | 1.68 |
| skewed | 256 / 8 | 32 | 470 | 563 | 326 | 4.91 | 4.79 | 1.47 |
| tiny | 256 / 8 | 32 | 85 | 88 | 97 | 68 | 75 | 92 |
| cirrus | 32 / 1 | 32 | 428 | 461 | 341 | 2.24 | 1.61 | 1.10 |
| shuffled | 256 / 1 | 32 | 541 | 477 | 374 | 3.80 | 3.43 | 1.32 |
| cirrus | 16 / 1 | 2 | 720 | 694 | 757 | 0.97 | 0.82 | 0.69 |
| records | 16 / 1 | 2 | 709 | 704 | 688 | 1.01 | 0.81 | 0.66 |
| skewed | 16 / 1 | 2 | 687 | 679 | 606 | 0.99 | 0.81 | 0.63 |
| tiny | 16 / 1 | 2 | 125 | 110 | 294 | 11 | 9 | 54 |
| shuffled | 256 / 8 | 2 | 728 | 718 | 536 | 2.24 | 2.35 | 0.93 |

On two cores the ten servers are confined to them as well, which real ones are not, and the runs
differ by as much as 30% in time. So the figure to go by is the processor time of what a compute
node runs, the ranks and the aggregator together:

| 2 cores, CPU s/GB | socket | shared | readv |
| --- | --- | --- | --- |
| cirrus, 16 ranks | 1.85 | 1.81 | 1.74 |
| records, 16 ranks | 1.87 | 1.74 | 1.63 |
| skewed, 16 ranks | 1.88 | 1.67 | 1.51 |
| shuffled, 256 ranks on 8 nodes | 3.39 | 3.44 | 1.96 |

A restart cannot use readv's counterpart, which would write into a rank from outside. With trays
it has two copies instead of three, and took from 22% less time to 26% more.

## The choice

**The socket stays, although it uses the most processor in nearly every row of large pieces.**

**readv is the fastest, and cannot keep a promise.** Except on tiny pieces, which need the socket
anyway, it saves 6 to 20% of a two-core node's processor time with 16 ranks, and 42% with 256. On
32 cores a save takes 18 to 31% less time. But no buffer may be touched after its call has returned,
whatever pauses and resumes. A leader that is paused between looking at the call's number and making
the system call is given up on; its ranks return; it resumes, and reads memory that is the
application's again, or that of another process with the same pid. It could throw those bytes away,
but it has read them. A rank has no way to take the right back, or to learn that no read has begun.
The leader's copy of the tables also takes 24 bytes a piece, on top of the rank's 24, where the
limit is 32; and Yama, as Ubuntu sets it, forbids the call between siblings.

**Shared memory keeps the promise, and gains too little.** It saves 2 to 11% of a two-core node's
processor time, and nothing with 256 ranks. On 32 cores it saves 6 to 14% of the time on cirrus
over 8 nodes, but on skew, which is what users wait for, it takes 20 to 66% *longer*. The likely
reason is that a share stays on the tray until it has left the node, so a heavy rank has only 1 MiB
on its way, where the leader otherwise buffers 32. A larger tray does not fit: it counts once in the
rank and again in the leader, against 4 MB a rank. By the same token one slow aggregator would hold
up all the others. And it would be a second way, in `unsafe` code that the simulator never runs,
beside a socket that must remain.

## Wrong guesses

- **That the copies were the cost.** They are, with few ranks and large shares. With 256 ranks a
  share is small, and waking the rank costs more: removing two copies saved 2 to 19% of the ranks'
  time, and removing the wake-up as well 55 to 70%. Whoever wants readv's gain within the promise
  should ask each rank less often, for its shares of several windows at once. That was not tried.
- **That one copy would always beat three.** readv pins pages for each piece, and on tiny pieces
  took five times the processor.

## One checksum a stripe

In the aggregator's profile, checksums took 14% and parity 9%. Each read the whole window again:
once for parity, once for the index's checksum, and once for the transport's, which is the same
CRC-32C. Since 7ee0f70 one pass makes the parity and the checksums, 16 KiB at a time, and the
transport is handed the result. So the server now also checks a stripe against the very number
that the index has.

| cirrus, 32 ranks, median (range) of five | before | after |
| --- | --- | --- |
| the aggregators' CPU s/GB in a save | 1.57 (1.50-1.66) | 1.37 (1.37-1.41) |

The two took turns on a busy machine, so only processor time is compared.

Seen in the profile, and left alone: the aggregator's copy from a parcel into the window (17%); its
clearing of a window before a restart fills it; the server's two checksum passes; and TCP between an
aggregator and the leader of its own node.

## Later

The socket is now only the fallback, and the way of windows that many nodes share: see [shared windows](shared-windows.md).
