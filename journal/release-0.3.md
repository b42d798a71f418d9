# Version 0.3, measured on one machine

[The figures](../docs/figures.md) have the times, and [results/release-0.3.txt](results/release-0.3.txt) has every run.

## The method

The machine was a virtual one with 32 AMD EPYC cores, 128 GiB and one disk, and ran nothing else. 5317677e, 5ba9d2ef and 377546c were release builds.
They took turns within each group of rows, and their order changed from round to round. There were three rounds, none to warm up, and no run is left out.
In the second round the host was busy: the machine waited for it for up to 705 processor seconds in a group, against 1 to 32 in the other rounds.

## Figures that left the manual

These are of earlier builds. The manual's other old figures are in the entries that it linked.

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

