# Speed on one machine

Commit `0c38ac5` on a quiet 32-core virtual machine with one disk (ext4, mounted with `discard`): 10 servers,
8 aggregators, 8 nodes, 2 GiB, or 128 MiB of tiny pieces. The systems ran in turn, as
[benchmarking](../docs/benchmarking.md) describes, with the peers [tuned](results/compare-tuning.txt) beforehand
and most of the machine's memory touched once. A round is one save by fresh processes, or two of tiny pieces.

MB/s, the median (and the worst), from `bench/chart.py --table` on [every save](results/compare.jsonl):

| pattern | ranks | Sheaf | v0.1.0 | ROMIO | OMPIO | disk | ROMIO-overwrite | plain |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| cirrus | 32 | 1,864 (1,743) | 1,874 (1,823) | 1,815 (1,615) | 1,627 (1,444) | 2,416 (2,235) | 2,500 (2,488) | 2,244 (2,158) |
| records | 32 | 1,639 (1,612) | 1,621 (1,503) | 1,416 (1,345) | 1,365 (1,252) | 1,638 (1,636) | 2,350 (2,350) | 2,067 (1,983) |
| skewed | 32 | 1,511 (1,490) | 1,637 (1,513) | 1,329 (1,294) | 899 (896) | 1,554 (1,524) | 2,085 (2,085) | 1,990 (1,897) |
| holes | 32 | 1,606 (1,539) | 1,526 (1,517) | 693 (655) | 354 (348) | 1,614 (1,385) | 1,094 (1,094) | 1,831 (1,711) |
| mixed | 32 | 1,498 (1,394) | 1,429 (1,347) | 602 (577) | 453 (379) | 1,579 (1,542) | 932 (932) | 2,052 (2,050) |
| tiny | 32 | 521 (362) | 381 (311) | 399 (347) | 262 (247) | 1,475 (1,231) | 486 (473) | 1,666 (1,575) |
| tiny8 | 32 | 506 (378) | 376 (311) | 413 (386) | 343 (311) | 1,584 (1,360) | 415 (404) | 1,638 (1,485) |
| cirrus | 256 | 1,624 (1,499) | 1,549 (1,523) | 1,146 (1,131) | 1,120 (1,113) | 1,505 (1,482) | 1,830 (1,718) | 2,015 (2,015) |
| records | 256 | 1,579 (1,500) | 1,555 (1,555) | 1,198 (1,198) | 1,176 (1,176) | 1,590 (1,488) |  | 2,024 (2,024) |
| skewed | 256 | 1,485 (1,382) | 1,488 (1,488) | 1,124 (1,124) | 906 (906) | 1,767 (1,618) |  | 2,022 (2,022) |
| mixed | 256 |  |  | 150 (150) |  | 1,590 (1,590) |  |  |
| tiny | 256 | 417 (326) | 274 (238) | 118 (110) | 148 (139) | 1,611 (1,483) |  | 1,401 (1,367) |
| tiny8 | 256 | 421 (289) | 260 (231) | 95 (91) | 186 (171) | 1,480 (1,360) |  | 1,656 (1,643) |

**The table is incomplete.** At 32 ranks there are three rounds, but only one of overwriting, except on
cirrus. At 256, cirrus has two. The other rows come from a second machine of the same kind, with three rounds
of Sheaf and the disk, and one of the rest. Time ran out before Sheaf ran on mixed or holes at 256 ranks.
On mixed, OMPIO was ended after 50 s.

## Against the targets

**1.5 times the better peer, or 80% of the disk; on cirrus and records, the 80%.**

| pattern | ranks | times the better peer | of the disk | of `plain` | |
| --- | ---: | ---: | ---: | ---: | --- |
| cirrus | 32 | 1.03 | 77% | 83% | **missed** |
| records | 32 | 1.16 | 100% | 79% | met |
| skewed | 32 | 1.14 | 97% | 76% | met |
| holes | 32 | 2.32 | 99% | 88% | met |
| mixed | 32 | 2.49 | 95% | 73% | met |
| cirrus | 256 | 1.42 | 108% | 81% | met |
| records | 256 | 1.32 | 99% | 78% | met |
| skewed | 256 | 1.32 | 84% | 73% | met |

**The disk's column flatters Sheaf, so "met" cannot be trusted where it rests on the disk.** fio took 0.7 to 1.0 s
in the first minutes and 1.1 to 1.5 s later, when `plain` beat it, so it was no true limit: [its setting was
poor](#the-yardstick-was-too-slow). Measured by `plain`, five of these rows are under 80%. On large pieces
Sheaf is no faster than v0.1.0.

**Tiny pieces, 1.5 times the better peer.** The table's medians mix two kinds of save. The peers' sorting
is never timed, and Sheaf's is, in the first save of a layout.

| times the better peer | tiny, 32 | tiny8, 32 | tiny, 256 | tiny8, 256 |
| --- | ---: | ---: | ---: | ---: |
| first save | **0.97** | **0.95** | 2.35 | **1.47** |
| the same layout again | 1.73 | 1.74 | 3.74 | 3.17 |

**8 MB in 5% of the time of 2 GiB.** Met: [8 MiB](results/compare-small.jsonl) takes 22 ms at 32 ranks and 24 ms
at 256, which is 1.9% and 1.8%. A job's first save takes 37 and 73 ms: 3.2% and **5.5%**.

## Where the time goes

Cirrus at 32 ranks, 2 GiB, under `bench/timeline.py` and `perf`. [Every run](results/speed-profile.txt) is saved.
The profiles are from a busy machine, and two of the timed series from one whose host kept it waiting.

**A save waits for the disk.** From its first write to its last, the disk was idle for 2% of the time at most.
The rest of the call took 217 ms, against 56 for `plain`: 10 to plan, about 50 to sync 640 files, and most of
the remainder before the first stripe was ready. Each aggregator pulled all its eight windows at once, so
600 MB crossed the exchange side by side, and none of it was finished early.

**Windows that start together stay together.** They reach the disk together, and are refilled together. So the
disk's queue swung between 60 and 130 requests in a save, with the processors idle for 0.1 s at a time. In a
restart it swung from 210 to none, and the disk was idle for 9 to 20% of the time.

**The processors' time is copying.** A save takes 15 processor seconds, and `plain` 5.5. In a later save, 53% is
the kernel's sockets, 14% checksums and parity, and 11% Sheaf's own two copies. Ranks and leaders use 47%,
aggregators 35% and servers 19%. In a first save two fifths go to the first touch of fresh buffers.

## Windows that take turns: built, and removed

In 64a3a0a only about 8 MiB of a run's parcels were asked for at a time by one aggregator, the oldest window's first.
That is two windows if parcels are large. It is all of them if a window is spread over many nodes, where the limit
would leave the network idle. The time outside the disk's burst fell to 137 ms, in a trial that also had a
shallower disk queue.

Milliseconds, the median (and the worst) of six runs in turn, and in how many of the six the new was faster:

| | before | after | faster in |
| --- | ---: | ---: | ---: |
| cirrus, 32 ranks, first save | 1,498 (1,528) | 1,447 (1,471) | 5 |
| its second save | 1,387 (1,476) | 1,373 (1,451) | 5 |
| its restart | 913 (1,010) | 889 (991) | 5 |
| shuffled, 256 ranks, first save | 1,530 (1,576) | 1,470 (1,542) | 5 |
| its restart | 1,041 (1,113) | 971 (1,016) | 6 |
| skewed, 32 ranks, first save | 1,471 (1,573) | 1,443 (1,515) | 4 |
| its restart | 1,111 (1,191) | 1,047 (1,080) | 4 |

**The gain is small: 1 to 4% of a save and 3 to 7% of a restart, which is less than the runs' spread.** On a
quieter host, a fixed two turns had gained 4%, 7% and 12% on the first three rows.

Then we timed it across a network: 12 GB from 16 two-core nodes, through 8 aggregators to 10 one-core servers.
Seconds, the least and the most of six saves and of three restarts, in rotating turns ([raw](results/machines/turns.jsonl)).

| | save, with turns | without | restart, with turns | without |
| --- | --- | --- | --- | --- |
| ranks in order | 9.42-10.24 | 8.98-9.38 | 9.53-9.82 | 9.35-9.64 |
| shuffled, and one node 30 ms away | 9.86-10.39 | 9.14-9.64 | 9.91-10.14 | 8.99-9.33 |

**There every save with turns was slower than every save without,** by 4 to 9% in the median. Presumably a window
that waits for its slowest node keeps the others from starting. Sheaf is for many machines, so the turns are gone.

What else did not help:

| tried | result |
| --- | --- |
| 4 or 8 stripes at a server's disk, and not 32 | as good as turns, and nothing on top of them. It suits only servers that share a disk |
| half the windows, or a quarter of a server's intake, to touch less fresh memory | no faster |
| one turn | no faster than two |
| cells twice as large, for half the files | 10 ms off the sync, and lost in the rest |
| giving the transport a stripe's known checksum, in a read | a third off the servers' checksums, and as much added to their sends. The pass had been bringing the bytes into the cache |

With fewer bytes in flight the 32 cores used up to a quarter less processor time, and I took that for a gain that
small nodes would have too. On three cores there was none to be seen, so it was probably contention for memory.
**The processor time for each byte is as it was.** To lower it, a byte must cross fewer sockets: from rank to leader
([inside-a-node.md](inside-a-node.md)), or from a leader to the aggregator of its own node.

## The yardstick was too slow

fio's setting had been chosen from one trial of each, while the disk drifted. In six turns, ten jobs of depth 8
took 1.1 to 1.8 times as long as one job of depth 32, and on another machine one of depth 256 took a quarter less
again. The order and the size of the requests matter little; I do not know why ten jobs are slower.

Against one job of depth 32, a first save of cirrus at 32 ranks reached 71 to 92% in those six runs, and 52% in
one on a machine whose disk was faster. `plain` reached 70% there. So the miss is wider than was first recorded,
and since `plain` has no exchange, much of it lies elsewhere. `compare.py` now uses the fastest
setting that was found, and runs fio just before every other system.

## Saves of 8 GB, one straight after another

[v0.1.0](v0.1.0.md)'s slow second and third saves recur. Cirrus at 256 ranks, in seconds:

| | first | second | third |
| --- | ---: | ---: | ---: |
| v0.1.0, on a fresh machine | 3.7 | 10.8 | 15.2 |
| v0.1.0, after the memory was touched | 4.4 | 11.5 | 18.8 |
| Sheaf | 4.4 | 12.8 | 14.8 |
| fio, 9 GB, deleted between runs | 4.1 | 4.1 | 4.4 |

We suspected the reclaiming of earlier checkpoints, and were wrong: nothing is reclaimed before the third
commit. The comparison was unfair, since fio deleted its files. On another machine of the kind, at 8fa4c5f:

| | first | second | third |
| --- | ---: | ---: | ---: |
| Sheaf, with `--remove-between` | 6.3 | 5.8 | 5.7 |
| fio, 9 GB, its files kept | 7.3 | 15.4 | 10.1 |

So this virtual disk slows down once it holds more than about 10 GB of fresh data, whoever writes it.

The same run filled the gaps at 256 ranks, without the peers and on a machine that was being kept waiting:
`holes` took 1.72, 1.73 and 1.93 s, and `mixed` 1.90, 2.31 and 1.97 s. Every memory limit held, also with the
code counted for each rank. The closest was `mixed`, with 270 MB on a node against 279.
