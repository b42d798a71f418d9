# v0.1.0

`377546c0ef7cec674c14991a49645226bee8451e` is the first commit that does the whole job, and later
versions are measured against it. Nothing in it had been tuned.

All figures are from a quiet 32-core virtual machine with one disk, which the ranks, 8 aggregators
and 10 servers share. Each case ran once, and every restart checked every byte. The commands and
their lines are in [results/v0.1.0.txt](results/v0.1.0.txt).

## 8 GB from 256 ranks on 16 nodes

Cirrus-9, in 983,145 pieces.

| call | seconds | requests | partial-stripe writes in place | lock revocations |
| --- | ---: | ---: | ---: | ---: |
| save 1 | 3.6 | 8,593 | 0 | 0 |
| save 2 | 11.1 | 8,793 | 0 | 0 |
| save 3 | 6.9 | 8,614 | 0 | 0 |
| restart, with other pieces | 3.9 | 7,654 | 0 | 0 |

The three saves did the same work, and differ only in the transfer phase. We did not find out why.
The rate at 2 GiB, which is steady, would give 5.3 s.

## Every pattern, and its memory

2 GiB, or 128 MiB of tiny pieces. Memory is the kernel's peak in MB. The library's is for the worst
node, first with the program's code counted once and then as if every rank had a copy of its own.

| pattern | ranks | two saves, s | restart, s | library | code for each rank | limit | aggregator (256) | server (512) |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| cirrus | 32 | 1.45, 1.42 | 0.89 | 50 | 88 | 145 | 132 | 81 |
| records | 32 | 1.51, 1.43 | 0.88 | 53 | 91 | 144 | 127 | 79 |
| skewed | 32 | 1.41, 1.36 | 0.89 | 61 | 99 | 151 | 146 | 71 |
| holes | 32 | 1.39, 1.39 | 1.00 | 58 | 96 | 146 | 130 | 82 |
| mixed | 32 | 1.60, 1.54 | 1.55 | 102 | 139 | 178 | 162 | 75 |
| tiny | 32 | 0.47, 0.33 | 0.33 | 72 | 110 | 198 | 74 | 19 |
| tiny8 | 32 | 0.46, 0.33 | 0.33 | 84 | 121 | 211 | 55 | 18 |
| cirrus | 256 | 1.38, 1.26 | 0.80 | 72 | **262** | 193 | 129 | 72 |
| records | 256 | 1.35, 1.37 | 0.87 | 60 | **248** | 192 | 126 | 79 |
| skewed | 256 | 1.47, 1.52 | 1.04 | 82 | **267** | 192 to 199 | 142 | 70 |
| holes | 256 | 1.51, 1.49 | 1.17 | 80 | **270** | 193 | 126 | 78 |
| mixed | 256 | 1.71, 1.81 | 1.58 | 106 | **293** | 203 | 166 | 80 |
| tiny | 256 | 0.58, 0.51 | 0.46 | 63 | **252** | 219 | 62 | 18 |
| tiny8 | 256 | 0.63, 0.56 | 0.50 | 66 | **256** | 226 | 55 | 17 |

Every limit holds for the memory that a node really gives up. **With the code counted for every
rank, the library's limit is exceeded at 16 ranks a node**, by 13 to 44%. The benchmark's ranks are
the whole `sheaf` program, and each maps about 12.5 MB of it, where a rank is allowed 4.

## Against the yardsticks

Seconds for each of two saves of Cirrus-9. **The servers' costs are modelled** (`--model pfs`).

| method | 64 MB | partial stripes | revocations | 1 GB | partial stripes |
| --- | --- | ---: | ---: | --- | ---: |
| two-phase | 0.093, 0.064 | 0 | 0 | 0.71, 0.63 | 0 |
| independent | 10.96, 11.94 | 7,936 | 2,305 | not run | |
| unaligned | 0.097, 0.102 | 22 | 7 | 0.65, 0.63 | 154 |
| plain | 0.049, 0.051 | 0 | 0 | 0.64, 0.57 | 0 |

Gathering the pieces is worth about 150 times. Aligning them is worth 1.3 times at 64 MB and nothing
at 1 GB, where the one real disk is the limit, and where `unaligned` is spared the exchange and the
parity. Two-phase takes 1.1 times as long as `plain` there.

## Faults

2 GiB, struck three tenths of the way through. Healthy saves took 1.34, 1.53 and 1.52 s.

| fault | seconds | over the median |
| --- | ---: | ---: |
| an aggregator is killed | 1.34 | none |
| an aggregator is paused | 1.48 | none |
| a server is killed | 1.61 | 0.09 |
| a server is paused | 5.60 | 4.08 |

Seven aggregators keep this disk as busy as eight, and they race a paused one's cells without waiting
for it to be suspected. A paused server holds stripes that only it can sync, so it costs the 4 s.

## The rest

`sheaf demo` took 1.6, 2.5 and 3.6 s, after a build of 64 s.

Updates were this version's weak spot. Rewriting a scattered 2% took 49% of a full save in the
median and 119% at worst, and a restart after 100 of them was 1.7 times slower. See
[layers.md](layers.md).
