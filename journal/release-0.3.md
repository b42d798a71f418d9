# Version 0.3, measured on one machine

[The figures](../docs/figures.md) have the times, and [results/release-0.3.txt](results/release-0.3.txt) has every run. This entry has the ratios.
Each is the median of the runs' own ratios, with their range in brackets.

**On one machine, a large save is about as fast as 5ba9d2ef's. Small saves and several restarts are slower.** The gains are in short rows, single cells, snapshots, partial saves and separate aggregators.
What has changed on many machines is in [where-the-time-goes](where-the-time-goes.md).

## The method

Three virtual machines were used in turn. Each had 32 AMD EPYC cores, 128 GiB and one disk, and ran nothing else. All builds were release builds.
The release is 5317677e on the first two. On the third, which ran MPI-IO, PyTorch and `crowd/`, it is c6377af9, which adds [the exchange of collective reads](held-writes.md#a-restart-on-another-grid).

- The builds took turns within each group of rows, and their order changed from round to round. There were three rounds, none to warm up, and no run is left out.
- 5ba9d2ef has no `ways`. It got today's driver without the calls for maps. 377546c has neither folders nor `--same-grid`, so it ran only on servers.
- `large-node` ran only its bound cases of `segments` and servers, and `bare` once in a round. `compare.py` had the settings of [its earlier run](speed.md), which were not tuned again.
- HDF5's ROMIO in `ways` has default hints. Tuned, as in `compare.py`, it would probably do better.

**The host was not always quiet.** In most groups the machine waited for it for under 20 processor seconds. In seven it waited for 32 to 705. There Sheaf's times grew, mostly to no more than double, and those of MPI's spinning ranks far more:
ADIOS2's save of 8 MB took 456 ms in place of 3. The worst of these hit the main table of `ways`, so that table was run three more times on the second machine, and all six runs count.
The disk grew slower after its first gigabytes: fio wrote 2 GB in 0.41 s at first, and in 0.65 to 0.88 s later.

## Against the earlier builds

| time over 5ba9d2ef's | | runs in which 0.3 was slower |
| --- | ---: | ---: |
| `sheaf bench`, a save of 2 GB: servers | 1.10 (0.98–1.13) | 2 of 3 |
| with aggregators in the job | 1.01 (0.95–1.17) | 2 of 3 |
| `segments` | 0.98 (0.95–1.26) | 1 of 3 |
| `flat` | 0.97 (0.97–1.22) | 1 of 3 |
| **its restart on the same grid: servers** | 1.09 (1.05–1.40) | 3 of 3 |
| `segments` | 0.95 (0.92–0.99) | 0 of 3 |
| its restart on another grid: servers | 0.98 (0.92–1.09) | 1 of 3 |
| **with aggregators in the job** | 1.15 (1.13–1.26) | 3 of 3 |
| **`segments`** | 1.42 (1.25–1.55) | 3 of 3 |
| `flat` | 1.00 (0.97–1.03) | 2 of 3 |
| a save of 8 MB: servers | 0.97 (0.95–1.12) | 1 of 3 |
| **`segments`** | 1.07 (1.03–1.16) | 3 of 3 |
| **`large-node`, a restart from servers** | 1.17 (1.07–1.29) | 3 of 3 |
| **`rig.py`, a restart with aggregators in the job** | 1.17 (1.09–1.55) | 3 of 3 |
| a save through a separate aggregator | 0.77 (0.73–0.86) | 0 of 3 |
| **`compare.py`, tiny pieces: a second save** | 1.09 (1.05–1.33) | 3 of 3 |
| **their restart** | 1.14 (1.11–1.16) | 3 of 3 |
| `ways`, 2 GB in memory: a save | 1.03 (0.93–1.37) | 3 of 6 |
| a restart on 24 ranks | 1.16 (0.88–1.45) | 4 of 6 |
| the same on the disk | 1.10 (0.91–1.17) | 4 of 6 |
| **a save of 8 MB in memory** | 1.45 (1.07–1.90) | 6 of 6 |
| 400 variables in memory: a save | 0.30 (0.28–0.38) | 0 of 6 |
| a restart | 0.39 (0.21–0.57) | 0 of 6 |
| a restart on 24 ranks | 1.24 (0.86–1.62) | 4 of 6 |
| **the same on the disk** | 1.39 (1.34–1.59) | 6 of 6 |
| single cells as pieces: a later save | 0.14 (0.12–0.15) | 0 of 3 |
| a snapshot's lost time | 0.13 (0.13–0.14) | 0 of 3 |
| a save of 2% | 0.31 (0.31–0.33) | 0 of 3 |

The bold rows were slower in every run. They were not profiled, and their causes are not known. Nor is it known why the fourth large save on servers is the slowest in all three builds.

Over 377546c's time, a save of 2 GB on servers takes 1.27 (1.22–1.52), its restart 0.80 (0.76–0.96), and a save of 8 MB 1.76 (1.74–1.92).
That build neither encrypts nor reads back. Over tuned ROMIO's time on the same disk, a second save to servers takes 1.06 (0.81–1.29), and 0.61 (0.49–0.61) with holes.
Version 0.2, without encryption or a read-back, [was faster than ROMIO](speed.md) on both.

## The targets

These are the speed targets for 0.3 that one machine can measure. A target is met if the median meets it. "Not measured" means not on this release, and a link then leads to the figure of an earlier build.

### A save on servers (issue 66)

| | target | reached | |
| --- | ---: | ---: | --- |
| processor time of a save, over 5ba9d2ef's: a server | 0.55 | 0.88 (0.86–1.01) | missed |
| a node | 0.6 | 0.96 (0.95–1.12) | missed |
| an aggregator | 0.6 | 0.80 (0.78–0.87) | missed |
| seconds added by an etcd leader that loses packets | 2 | 0.36 (0.04–2.03) | met, but not in every run |
| the slowest 1% of small jobs beside a large save, in seconds | 1 | 2.2 (2.1–2.3) | missed |
| seconds added to a save of 33 s at the worst of 20 moments: a reset; a restart; a loss | 2; 5; 6 | not measured. A loss at one moment of a save of 6 s added 0.5 to 1.0 | [earlier](no-phases.md#figures), at a few moments: 0.1; 5.1; 6.8 |
| links are the limit: a save over its transfer | 1.05 | not measured | [earlier](no-phases.md#figures): 1.05 |
| bytes written in an orderly rolling restart | 1.1 | not measured | [earlier](no-phases.md#figures): 1.06 |
| bytes sent to uneven servers | 1.135 | not measured | [earlier](balance.md), simulated: 1.13 |
| the last server's or aggregator's end after the median one | 3% | not measured | |
| the first save after a killed job, in a tight folder | 1.1 | not measured | |
| disks are the limit, with a read-back after the outcome | 1.05 | [not built](no-phases.md#not-built) | missed |

### One restart (issue 67)

| | target | reached | |
| --- | ---: | ---: | --- |
| another grid, over ADIOS2's time: long rows | 0.5 | 1.02 (0.91–1.30) | missed |
| columns of 1 KB | 1.0 | 1.14 (1.05–1.46) | missed |
| 256 nodes in order: bytes between nodes | 0.35 | 0.31 | met |
| processor seconds a GB, with pieces of 1 KB on 24 nodes of one rank | 3 | 9.8 (9.1–9.9) | missed |
| 256 nodes, transposed: other nodes that a node dials | 44 | 25 to 26 on average | met on average |
| processor seconds a GB, with 128 ranks a node | 6 | not measured | |
| readers with links of one speed, over the floor | 1.15 | not measured | [earlier](one-restart.md#measured): 1.11 to 1.14 |
| seconds added by a cut link | 5 | not measured | [earlier](one-restart.md#a-cut-link), simulated: missed in 11 seeds of 100 |
| 1,024 nodes read each byte once | 1.0 | not measured. It is 1.00 on 256 | |

### Layouts and maps (issue 69)

| over ADIOS2's time | target | reached | |
| --- | ---: | ---: | --- |
| single cells by a map: a later save | 1.0 | 1.38 (1.35–1.69) | missed |
| a first save | 2 | 4.2 (4.1–4.7) | missed |
| a restart on other ranks | 2 | 4.1 (3.3–4.7) | missed |
| the same as plain pieces: a later save | 2 | 2.2 (2.2–2.3) | missed |
| a first save | 5 | 10.2 (7.5–10.9) | missed |
| a restart on other ranks | 3 | 8.4 (8.1–10.9) | missed |
| 400 variables: a later save | 0.9 | 1.29 (0.11–1.41) | missed |
| a restart | 1.0 | 1.28 (0.93–1.52) | missed |
| a save of 8 MB | 2 | 4.5 (0.04–5.2) | missed |
| long rows get no slower: a save, over 5ba9d2ef's | 1.0 | 1.03 (0.93–1.37) | missed |
| E3SM's real maps, over ParallelIO's processor time; their memory | 0.1 and 0.5; the map, once | not measured | |
| one rank with many cores | 1.3 | not measured | |
| 500 arrays on 1,024 nodes; files for each node; the root on 2,048 nodes | no bytes between nodes; 16; 128 MB and 1,000 calls | not measured | |

### MPI-IO and the background (issue 70)

| | target | reached | |
| --- | ---: | ---: | --- |
| HDF5 in `segments`, over ROMIO's time: a save of 400 variables | 0.5 | 0.88 (0.31–1.00) | missed |
| a save of 2 GB | 0.2 | 0.16 (0.16–0.26) | met, but not in every run |
| its restart | 0.4 | 0.28 (0.24–0.34) | met |
| that save on the disk | 0.6 | 0.64 (0.61–0.76) | missed |
| its restart | 0.6 | 0.69 (0.67–0.75) | missed |
| a save of 8 MB | 2 | 4.7 (1.65–4.7) | missed |
| in `flat`: a save of 2 GB | 0.8 | 0.59 (0.54–0.64) | met |
| a save of 400 variables | 0.8 | 1.16 (0.17–1.18) | missed |
| E3SM-IO's three cases | 0.5 | not measured | |
| a snapshot, over a thread in each rank: time lost | 1.25 | 1.18 (1.17–1.23) | met |
| time until durable | 1.5 | 1.39 (1.23–1.42) | met |
| `SHEAF_KEEP=1`, over a bare write and read-back | 1.1 | 1.19 (1.16–1.41) | missed |
| a save of 2%, over a restart of a whole save in another run | 1.0 | 0.59 (0.59–0.65) | met |
| 2 GB on the disk, over a file for each rank: a save | 1.1 | 1.26 (1.10–1.33) | missed |
| a restart | 1.2 | 1.57 (1.47–1.80) | missed |
| Fortran, lent, over C: 2 GB | 1.05 | 1.03 (1.00–1.26) | met, but not in every run |
| 2,000 variables | 1.3 | 1.34 (1.26–1.48) | missed |
| Python, over C: 2,000 variables | 1.2 | 1.23 (1.16–1.27) | missed |
| over `dd`: `verify` | 1 | 0.76 (0.70–0.81) | met |
| the mount | 3 | 9.9 (9.2–10.7) | missed |
| `export` | 1.1 | 1.02 (0.98–1.07) | met |

The first round of the rows against ROMIO was disturbed, and slowed ROMIO more than Sheaf. It gives the low ends of the ranges for 400 variables and 8 MB.

### A run that looks after itself (issue 71)

| | target | reached | |
| --- | ---: | ---: | --- |
| `should_stop` on one node | 1 ms | not measured | [earlier](should-stop.md): 0.65 ms on 32 ranks |
| a small save with 5,000 pins, over one with two | 1.2 | not measured | [earlier](pins.md#thousands-of-pins): 2.9 in memory, and 1.4 on a disk |
| a copy, over a restart and a save | 1.2 | not measured | [earlier](commands.md#figures): 0.7 |

### PyTorch and GPUs (issue 72)

| | target | reached | |
| --- | ---: | ---: | --- |
| over the time of PyTorch's own tool, in memory: a save | 1.0 | 1.08 (1.02–1.08) | missed |
| a restart on other ranks | 0.5 | 0.60 (0.58–0.66) | missed |
| the pause of a save in the background | 0.5 | 0.68 (0.54–0.78) | missed |
| all targets on a real GPU | | not measured | [a GPU's memory is refused](gpu.md) |

## Figures that left the manual

These are of earlier builds. The manual's other old figures are in the entries that it linked, and `chart.py results/compare.jsonl` draws its old picture.

| | | method |
| --- | --- | --- |
| `segments` on CephFS | 1.0 to 1.3 GB/s | [`compare_folder.py`](folder-directories.md#what-it-costs), four clients, the pattern `cirrus` |
| `flat` there | about 140 MB/s | the same |
| the better of ROMIO and OMPIO there | up to 150 MB/s | [the same script](folder-speed.md), in another run |
| a partial save there | about 4 ms for each file that it inherits | [`folder_costs.py`](folder-directories.md#what-it-costs) |
| a save that rewrites 2% of a file | as long as a full save, or longer; two thirds of one on servers | [`sheaf bench --update 2`](cost-of-fixes.md#at-the-end) |
| a small save on Lustre 2.17 | 141 metadata requests, 9 of them syncs; in `flat`, 201 and 10 | [a job's fourth save of 1 MiB](lustre.md), in emulated machines |
| a stored file's open, sync and close | add 45 to 75 ms | [small calls](mpiio-small-calls.md) |
| cold reads from servers | up to 1.7 times as long as ROMIO's from a local disk | the same |
| a stored file on CephFS, with a barrier after each small record, or tiny independent pieces with gaps | 3 times as long as ROMIO | [against ROMIO](mpiio-against-romio.md) |
| independent HDF5 writes of 4 bytes to a stored file | 50,000 in sequence take 0.25 s; 20,000 evenly spaced, 0.35 s; 4,096 in no order, 0.81 s | [eight ranks on an idle machine](hdf5-claims.md), the median of three runs |
| a small read from `SHEAF_FROM` | about 0.26 ms more than from the job's own store | [10,000 reads](cost-of-fixes.md#after-the-last-fixes) |
| under `SHEAF_PATHS`, a model that reopens its file for each record, on CephFS | 11 times as long as without Sheaf | [miniWeather](mpiio-against-romio.md) |

