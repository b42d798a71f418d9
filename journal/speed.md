# Speed on one machine

## With gathering and shared windows

Commit `454cbd6`, on the machine and with the settings that are described below. All systems ran in turn for three rounds
([every time](results/compare-454cbd6.txt)), and every byte was checked. Each ratio is Sheaf's rate over the other's in the same round:
the median, and the range. The host was busy during the first round, which gives most of the extremes.

| pattern | ranks | in the job, ms | over `plain` | over the better peer | over 0.2.0 | separate aggregators, over `plain` | over 0.2.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| cirrus | 32 | 1,058 | 0.94 (0.81-0.99) | 1.47 (1.42-1.49) | 1.23 (1.17-1.33) | 0.81 (0.70-0.88) | 1.07 (1.03-1.16) |
| records | 32 | 1,210 | 0.86 (0.62-0.90) | 1.22 (1.01-1.32) | 1.12 (1.05-1.34) | 0.79 (0.67-0.80) | 1.00 (0.97-1.44) |
| skewed | 32 | 1,114 | 0.93 (0.63-0.97) | 1.38 (1.19-1.45) | 1.15 (1.02-1.40) | 0.88 (0.85-0.94) | 1.27 (1.05-1.53) |
| holes | 32 | 1,175 | 0.94 (0.94-1.07) | 2.69 (2.48-3.35) | 1.21 (1.07-1.47) | 0.87 (0.81-0.87) | 1.03 (0.99-1.20) |
| mixed | 32 | 1,477 | 0.73 (0.59-0.75) | 2.49 (2.49-2.71) | 0.92 (0.90-0.98) | 0.70 (0.70-0.82) | 0.94 (0.85-1.24) |
| tiny, first | 32 | 398 | | 0.86 (0.82-1.39) | 0.90 (0.89-1.04) | | 1.00 (0.95-1.02) |
| tiny, again | 32 | 282 | | 1.41 (1.14-1.57) | 0.87 (0.61-1.32) | | 0.99 (0.98-1.32) |
| tiny8, first | 32 | 377 | | 0.84 (0.67-0.87) | 0.90 (0.89-1.03) | | 0.97 (0.95-1.32) |
| tiny8, again | 32 | 212 | | 1.51 (1.22-1.71) | 0.96 (0.88-1.00) | | 1.01 (0.88-1.40) |
| cirrus | 256 | 1,174 | 0.87 (0.86-1.35) | 1.45 (1.40-1.47) | 1.15 (1.08-1.17) | 0.87 (0.79-1.06) | 1.08 (0.84-1.15) |
| records | 256 | 1,178 | 0.95 (0.92-0.98) | 1.42 (1.40-1.47) | 1.16 (1.15-1.18) | 0.85 (0.85-0.99) | 1.08 (1.03-1.20) |
| skewed | 256 | 1,112 | 0.94 (0.92-0.99) | 1.62 (1.60-1.68) | 1.20 (1.19-1.24) | 0.93 (0.89-0.93) | 1.18 (1.12-1.21) |
| tiny, first | 256 | 360 | | 2.25 (2.09-2.69) | 1.14 (1.09-1.16) | | 1.20 (1.09-1.20) |
| tiny, again | 256 | 264 | | 3.48 (2.91-3.59) | 1.05 (0.92-1.06) | | 1.14 (1.05-1.15) |

These are a job's *first* saves, unless a row says "again". [Later ones](plain-write.md#on-one-machine) were measured at another commit. The aim for large pieces is 0.90 of
`plain`. In the job five of those seven rows meet it, and with separate aggregators one does. **Mixed pieces are 6 to 8% behind 0.2.0**, and so are
tiny pieces at 32 ranks in the job, by 4 to 13%. Holes, mixed and tiny8 were not run at 256 ranks.

## 0.2.0

The rest of this entry is about 0.2.0.

Commit `f80088f`, after which a commit gained one more round of questions to the servers, on a 32-core virtual machine with one disk (ext4, mounted with `discard`): 10 servers,
8 aggregators, 8 nodes, 2 GiB, or 128 MiB of tiny pieces. The systems ran in turn for three rounds, as
[benchmarking](../docs/benchmarking.md) describes, after most of the machine's memory was touched once.
A round is one save by fresh processes, or two of tiny pieces. The peers were [tuned](results/compare-tuning.txt)
beforehand, but from one trial of each setting at a quarter of the size, and some rows borrow another's setting.

```sh
bench/scripts/compare.py DIR --also v0.1.0=OLD --settings journal/results/compare-settings.jsonl \
    --patterns cirrus,records,skewed,holes,mixed --saves 1      # and --patterns tiny,tiny8 --saves 2
```

MB/s, the median (and the worst), from `bench/scripts/chart.py --table` on [every save](results/compare.jsonl):

| pattern | ranks | Sheaf | v0.1.0 | ROMIO | OMPIO | disk | ROMIO-overwrite | plain |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| cirrus | 32 | 1,646 (1,481) | 1,657 (1,204) | 1,278 (1,100) | 1,214 (1,175) | 2,412 (1,746) | 2,218 (1,956) | 1,725 (1,443) |
| records | 32 | 1,702 (1,518) | 1,598 (1,377) | 1,359 (1,105) | 1,285 (1,218) | 2,454 (2,022) | 2,334 (2,103) | 2,073 (1,809) |
| skewed | 32 | 1,577 (1,494) | 1,592 (1,539) | 1,327 (1,310) | 873 (832) | 2,428 (2,167) | 2,133 (1,858) | 1,825 (1,808) |
| holes | 32 | 1,613 (1,474) | 1,600 (1,407) | 687 (618) | 536 (276) | 2,449 (1,885) | 1,097 (996) | 2,099 (1,666) |
| mixed | 32 | 1,383 (1,165) | 1,534 (1,259) | 639 (572) | 311 (181) | 2,417 (2,268) | 917 (880) | 2,013 (1,760) |
| tiny | 32 | 516 (358) | 380 (311) | 404 (355) | 267 (249) | 2,314 (1,766) | 509 (425) | 1,659 (1,475) |
| tiny8 | 32 | 543 (373) | 384 (304) | 399 (386) | 345 (327) | 2,294 (1,678) | 444 (395) | 1,699 (1,525) |
| cirrus | 256 | 1,746 (1,522) | 1,430 (1,415) | 1,184 (775) | 1,151 (1,006) | 2,365 (2,196) |  | 1,926 (1,905) |
| records | 256 | 1,609 (1,565) | 1,631 (1,487) | 1,249 (986) | 1,202 (1,127) | 2,402 (1,967) |  | 2,114 (1,916) |
| skewed | 256 | 1,494 (1,436) | 1,373 (1,362) | 1,171 (1,138) | 1,068 (1,020) | 2,443 (1,929) |  | 1,924 (1,879) |
| holes | 256 | 1,535 (1,363) | 1,541 (1,409) | 465 (231) | 142 (< 107) | 2,451 (2,203) |  | 1,987 (1,940) |
| mixed | 256 | 1,250 (1,097) | 1,352 (1,235) | 452 (426) | < 160 (< 107) | 2,352 (2,196) |  | 1,933 (1,926) |
| tiny | 256 | 418 (311) | 262 (218) | 101 (73) | 163 (139) | 2,237 (2,130) |  | 1,668 (1,491) |
| tiny8 | 256 | 405 (292) | 244 (216) | 89 (75) | 162 (137) | 2,130 (1,657) |  | 1,451 (1,413) |

Every save and restart by Sheaf succeeded, and every byte was checked. At 256 ranks OMPIO was given up after 20 s
once on holes and once on mixed. Its third run on mixed had not ended after 70 s, and is left out. Overwriting
a cached file was not run at 256 ranks.

**The host was not quiet.** Nothing else ran on the machine, but its processors waited for the host's for 4, 5
and 17 s in the rounds at 32 ranks, and 40, 13 and 42 s at 256, out of 2,800 to 3,800 processor seconds in each.
Four fifths of fio's runs took 0.85 to 0.97 s, and the slowest 1.23. In the first minute the disk was up to
twice as fast, which is the 0.42 below. Three rounds cannot show a difference of under about a tenth.

## Against the targets

Each figure is Sheaf's rate over the other's in the same round: the median of the three, and their range. The
better peer is whichever of ROMIO and OMPIO was faster in that round. `bench/scripts/chart.py --ratios` lists them apart.

**1.5 times the better peer, or 80% of the disk; on cirrus and records, the 80%.**

| pattern | ranks | the better peer | the disk | `plain` | v0.1.0 | |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| cirrus | 32 | 1.36 (1.16-1.42) | 0.65 (0.42-0.72) | 0.86 (0.81-1.14) | 1.12 (0.99-1.23) | **missed** |
| records | 32 | 1.25 (1.25-1.26) | 0.65 (0.56-0.70) | 0.84 (0.72-0.84) | 1.09 (1.01-1.10) | **missed** |
| skewed | 32 | 1.19 (1.07-1.25) | 0.65 (0.63-0.66) | 0.82 (0.78-0.87) | 0.97 (0.90-1.03) | **missed** |
| holes | 32 | 2.38 (2.18-2.44) | 0.69 (0.65-0.70) | 0.79 (0.77-0.88) | 1.05 (0.97-1.05) | met |
| mixed | 32 | 2.16 (2.04-2.19) | 0.58 (0.48-0.58) | 0.71 (0.58-0.79) | 0.92 (0.90-0.95) | met |
| cirrus | 256 | 1.38 (1.31-1.51) | 0.72 (0.65-0.77) | 0.82 (0.79-0.94) | 1.12 (1.06-1.26) | **missed** |
| records | 256 | 1.29 (1.22-1.39) | 0.67 (0.63-0.70) | 0.76 (0.72-0.82) | 0.96 (0.95-1.09) | **missed** |
| skewed | 256 | 1.27 (1.26-1.28) | 0.61 (0.59-0.63) | 0.77 (0.76-0.78) | 1.05 (1.04-1.09) | **missed** |
| holes | 256 | 3.72 (2.77-5.89) | 0.62 (0.60-0.70) | 0.77 (0.70-0.81) | 0.99 (0.97-1.12) | met |
| mixed | 256 | 2.43 (2.20-2.95) | 0.54 (0.46-0.55) | 0.61 (0.57-0.65) | 0.89 (0.82-0.93) | met |

**Six of the ten are missed, and no save reached 80% of the disk.** Sheaf beat both peers in every round of these,
but by 1.5 times only where there are holes. Where there are none, ROMIO overwriting a cached file is 1.3 to
1.4 times as fast as Sheaf. An [earlier comparison](results/compare-0c38ac5.jsonl), at `0c38ac5`, had most of these
rows as met, but only because [fio's setting was poor](#the-yardstick-was-too-slow).

**On large pieces Sheaf is about as fast as v0.1.0, and on mixed it is slower:** by 5 to 18%, in all six rounds.
A further three rounds, at dd7e3ad and 32 ranks, gave a median of 1.48 s against 1.45, with ranges of 1.30-1.58 and
1.36-1.54. The way that domains are dealt made no difference. Cells are now twice as large, which halves the files and
takes 0.03 s off the sync, and the transfer is 0.07 s longer. We suspect those cells, and have not shown it.

**Tiny pieces, 1.5 times the better peer.** The first table's medians, and the chart's, mix two kinds of save. The
peers' sorting is never timed, and Sheaf's is, in the first save of a layout.

| pattern | ranks | save | the better peer | v0.1.0 | |
| --- | ---: | --- | ---: | ---: | --- |
| tiny | 32 | first | 0.99 (0.98-1.01) | 1.15 (1.15-1.23) | **missed** |
| tiny8 | 32 | first | 1.00 (0.91-1.03) | 1.23 (1.22-1.37) | **missed** |
| tiny | 256 | first | 2.04 (1.94-2.08) | 1.36 (1.33-1.43) | met |
| tiny8 | 256 | first | 1.54 (1.50-2.01) | 1.31 (1.22-1.38) | met, barely |
| tiny | 32 | again | 1.75 (1.34-1.79) | 1.53 (1.32-1.63) | met, but not in one round |
| tiny8 | 32 | again | 1.72 (1.63-1.90) | 1.49 (1.37-1.62) | met |
| tiny | 256 | again | 3.09 (2.98-4.50) | 1.86 (1.50-2.09) | met |
| tiny8 | 256 | again | 4.01 (2.86-4.11) | 1.97 (1.95-2.26) | met |

**A restart** took 0.57 to 1.01 of the time of its round's first save. The longest were on mixed.

**8 MB in 5% of the time of 2 GiB.** Met, but not measured again: [8 MiB](results/compare-small.jsonl) took 22 ms at
32 ranks and 24 ms at 256, which was 1.9% and 1.8%. A job's first save took 37 and 73 ms: 3.2% and **5.5%**.

**The release, against `f80088f`.** Cirrus, in three alternating runs. Milliseconds, each run's median.

| | `f80088f` | 0.2.0 |
| --- | --- | --- |
| 2 GiB, 32 ranks | 1,158, 1,330, 1,346 | 1,378, 1,419, 1,353 |
| 2 GiB, 256 ranks | 1,238, 1,371, 1,403 | 1,344, 1,317, 1,378 |
| 8 MB, 32 ranks | 23.1, 24.5, 22.8 | 22.3, 23.2, 24.8 |
| 8 MB, 256 ranks | 23.5, 26.6, 25.0 | 25.4, 27.4, 26.6 |
| 8 MB, 256 ranks, a job's first save | 85, 80, 82 | 81, 77, 69 |

The further round before a commit costs 2 ms at most. At 32 ranks the release was slower in all three pairs, the first of
which began on a fresh disk; at 256 it was faster in two. A save of 8 MB takes 2% of one of 2 GiB, and a job's first at 256
ranks 5 to 6% of a first one, which mostly misses the 5%.

## Where the time goes

Cirrus at 32 ranks, 2 GiB, under `bench/scripts/timeline.py` and `perf`. [Every run](results/speed-profile.txt) is saved.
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

The same run tried two more patterns at 256 ranks, without the peers and on a machine that was being kept waiting:
`holes` took 1.72, 1.73 and 1.93 s, and `mixed` 1.90, 2.31 and 1.97 s. Every memory limit held, also with the
code counted for each rank. The closest was `mixed`, with 270 MB on a node against 279.
