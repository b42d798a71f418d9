# What the fixes of bugs have cost

f2a3dec and 28c156e took turns on one idle machine of 32 cores with one disk, three runs each. Times are in seconds, in the order of the runs.
The disk grew slower as the runs went on, so compare ranges and not single figures. Each entry in [bugs/](bugs/) has its own costs in availability and format.

| | f2a3dec | 28c156e | |
| --- | --- | --- | --- |
| full save, on 10 servers | 0.74, 1.13, 1.24 | 0.93, 1.21, 1.19 | within the noise |
| full save, `segments` | 0.61, 0.76, 0.93 | 0.73, 0.80, 0.84 | within the noise |
| full save, `flat` | 0.76, 1.01, 0.91 | 0.85, 0.96, 0.98 | within the noise |
| save of 2%, on servers | 0.060, 0.069, 0.064 | 0.64, 0.65, 0.65 | **10 times as long** |
| save of 2%, `segments` | 0.045, 0.045, 0.046 | 0.57, 0.71, 0.73 | **13 to 16 times as long** |
| stored file, one collective write of 64 MiB a rank | 0.21, 0.21, 0.20 | 0.20, 0.22, 0.21 | the same |
| stored file, 200 of 256 KiB | 1.28, 1.87, 1.47 | 1.88, 2.22, 1.70 | 1.2 to 1.5 times as long |
| stored file, 1,000 of 4 KiB | 0.33, 0.42, 0.31 | 0.35, 0.42, 0.32 | the same |
| ordinary path, one of 64 MiB | 0.27, 0.25, 0.25 | 0.25, 0.23, 0.27 | the same |
| ordinary path, 200 of 256 KiB | 0.35, 0.33, 0.39 | 0.31, 0.36, 0.37 | the same |
| ordinary path, 1,000 of 4 KiB | 0.08, 0.13, 0.10 | 0.09, 0.14, 0.09 | the same |

A save is the median of the last three of `sheaf bench --bytes 2GB -n 16 --nodes 4 --saves 4`, with `--update 2` for the partial ones.
MPI-IO is four ranks of Open MPI, from the open of a new file to the end of its close, with `segments` as the store.

A partial save now reads all that it inherits, and so takes most of a full save's time. In a folder one node does that reading, so a job of many nodes will see a larger ratio.
Nothing was measured on several machines, or with a fault.

## After the later fixes

f2a3dec and 47821ca, in the same way. The host was busy during f2a3dec's last two runs and 47821ca's second, so no row shows a gain.

| | f2a3dec | 47821ca | |
| --- | --- | --- | --- |
| full save, on 10 servers | 0.85, 1.04, 1.20 | 1.09, 1.21, 1.18 | within the noise, but the quiet first pair is 28% slower |
| full save, `segments` | 0.59, 0.81, 0.78 | 0.73, 1.01, 0.77 | likewise, 24% |
| full save, `flat` | 0.79, 1.06, 0.94 | 0.86, 1.38, 1.05 | likewise, 9% |
| save of 2%, on servers | 0.090, 0.109, 0.141 | 0.67, 0.68, 0.65 | **6 times as long** |
| save of 2%, `segments` | 0.046, 0.049, 0.082 | 0.62, 0.67, 0.85 | **14 times as long** |
| save of 8 MB, on servers | 0.030, 0.063, 0.073 | 0.027, 0.029, 0.033 | no slower |
| save of 8 MB, `flat` | 0.025, 0.036, 0.043 | 0.025, 0.027, 0.031 | no slower |
| stored file, one collective write of 64 MiB a rank | 0.21, 0.32, 0.44 | 0.19, 0.22, 0.23 | no slower |
| stored file, 200 of 256 KiB | 0.17, 0.22, 0.20 | 1.49, 1.53, 1.79 | **8 times as long** |
| stored file, 1,000 of 4 KiB | 0.071, 0.050, 0.112 | 0.26, 0.32, 0.34 | **4.5 times as long** |
| ordinary path, one of 64 MiB | 0.26, 0.26, 0.22 | 0.21, 0.22, 0.23 | no slower |
| ordinary path, 200 of 256 KiB | 0.18, 0.23, 0.18 | 0.18, 0.18, 0.23 | the same |
| ordinary path, 1,000 of 4 KiB | 0.049, 0.074, 0.046 | 0.047, 0.074, 0.055 | the same |

The MPI-IO rows come from another program than those above, and cannot be compared with them. Here each rank writes one contiguous region. The likely cause of the
slower small writes is that [a collective write is no longer deferred](bugs/deferred-collective-writes.md), but that was not tested.
