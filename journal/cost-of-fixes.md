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

## After the last fixes

6562453 and 2990194, in the same way, on ext4. So these costs come on top of those above. The host was busy, most of all during the first pair of runs.
Each MPI-IO run made three tries, and semicolons part the runs.

| | 6562453 | 2990194 | ratio of the medians |
| --- | --- | --- | --- |
| full save, on 10 servers | 1.02, 1.29, 1.34 | 1.34, 1.38, 1.38 | 1.07, and slower in each pair, by 3 to 32% |
| full save, `segments` | 0.75, 1.02, 0.95 | 0.88, 1.14, 0.98 | 1.03, and slower in each pair, by 3 to 18% |
| full save, `flat` | 1.09, 1.14, 1.21 | 1.13, 0.94, 1.16 | within the noise |
| save of 8 MB, on servers | 0.038, 0.037, 0.038 | 0.046, 0.041, 0.036 | 1.09, and the ranges overlap |
| save of 8 MB, `segments`, at the limit of `SHEAF_KEEP=200` | 0.029, 0.030, 0.031 | 0.062, 0.053, 0.054 | **1.8** |
| new stored file, on servers | 0.40, 0.43, 0.44; 0.35, 0.35, 0.35; 0.33, 0.37, 0.33 | 0.49, 0.46, 0.47; 0.45, 0.43, 0.41; 0.44, 0.43, 0.41 | 1.2 |
| new stored file, `segments` | 0.28, 0.24, 0.27; 0.24, 0.23, 0.24; 0.26, 0.23, 0.24 | 0.26, 0.26, 0.24; 0.25, 0.24, 0.26; 0.20, 0.20, 0.23 | the same |
| ordinary file that exists | 0.51, 0.50, 0.38; 0.45, 0.52, 0.47; 0.51, 0.50, 0.51 | 0.53, 0.52, 0.57; 0.52, 0.48, 0.51; 0.49, 0.57, 0.52 | 1.04, within the noise |
| the same, with a second hard link | 0.45, 0.64, 0.51; 0.44, 0.60, 0.58; 0.41, 0.64, 0.60 | 0.74, 0.88, 0.77; 0.75, 0.75, 0.83; 0.75, 0.79, 0.74 | 1.3, and **1.7** for the first tries |
| 10,000 reads of 8 bytes a rank, from `SHEAF_FROM` | 0.49, 0.47, 0.56; 0.43, 0.40, 0.39; 0.41, 0.42, 0.43 | 3.11, 3.35, 3.60; 3.02, 3.02, 2.95; 2.85, 3.01, 2.97 | **7** |

A save of 8 MB is the median of the last 20 of `sheaf bench --bytes 8MB -n 16 --nodes 4`, with `--saves 21` on servers and `--saves 225` in the folder.
MPI-IO is four ranks of Open MPI, from the open to the end of the close. Each rank writes 64 MiB of a file of 256 MiB in one collective call. On an ordinary path
that changes every byte of the file, and the three tries save the same file. The reads are independent and consecutive, in a file that was just written.

No fix was timed alone, so these causes are the likely ones:

- A read from `SHEAF_FROM` takes about 260 µs more, since it [lists a directory of notes](bugs/first-save-missed-a-read.md).
- A save at the limit of `SHEAF_KEEP` [looks at every kept checkpoint](bugs/old-damage-counted-towards-keep.md), for about 0.12 ms each.
- A file with a second link [is copied back](bugs/paths-crash-parts-links.md) at the close.
- A close on servers [reads the whole file](bugs/close-committed-its-own-rotted-writes.md). Here that was still in the page cache, so a file that has left it will cost more.
- Every save on servers pays for [one malloc arena](bugs/recovery-of-a-large-catalog-breaks-server-memory.md) and [a mark](bugs/damaged-copy-passed-for-a-torn-one.md).
  Three runs cannot tell that from the noise: `segments`, which has no servers, was also slower in each pair.

## All the fixes together

f2a3dec and 93c5782 took turns on one idle machine of 32 cores, on ext4, three runs each. Times are in seconds, in the order of the runs, and no run is left out.
Full saves grew slower as the runs went on, and f2a3dec went first in each pair.

| | f2a3dec | 93c5782 | ratio of the medians |
| --- | --- | --- | --- |
| full save, on 10 servers | 0.89, 1.18, 1.11 | 0.95, 1.07, 1.31 | 0.96, within the noise |
| full save, `segments` | 0.52, 0.78, 0.81 | 0.77, 0.82, 0.84 | 1.05, and slower in each pair, by 3 to 49% |
| full save, `flat` | 0.80, 0.99, 1.02 | 1.00, 0.91, 0.98 | 0.99, but the first pair is 24% slower |
| save of 2%, on servers | 0.079, 0.091, 0.073 | 0.67, 0.66, 0.67 | **8** |
| save of 2%, `segments` | 0.045, 0.041, 0.041 | 0.81, 0.57, 0.70 | **17** |
| stored file, one collective write of 64 MiB a rank | 0.21, 0.18, 0.21 | 0.24, 0.20, 0.22 | 1.09, and slower in each pair, by 7 to 19% |
| stored file, 200 of 256 KiB | 0.14, 0.14, 0.15 | 1.99, 1.31, 1.72 | **12** |
| stored file, 1,000 of 4 KiB | 0.058, 0.058, 0.048 | 0.33, 0.36, 0.33 | **6** |
| ordinary path, one of 64 MiB | 0.23, 0.25, 0.26 | 0.28, 0.25, 0.26 | 1.04, and the ranges overlap |
| ordinary path, 200 of 256 KiB | 0.20, 0.23, 0.22 | 0.25, 0.25, 0.22 | 1.11, and the ranges overlap |
| ordinary path, 1,000 of 4 KiB | 0.075, 0.072, 0.075 | 0.075, 0.082, 0.078 | 1.04, within the noise |

A save is the median of the last three of `sheaf bench --bytes 2GB -n 16 --nodes 4 --saves 4`, with `--update 2` for the partial ones.
That median hides the fourth save in `flat`, which was slower in each pair: 1.00, 1.14, 1.18 against 1.34, 1.25, 1.30.
MPI-IO is four ranks of Open MPI, from the open of a new file to the end of its close, with `segments` as the store. Every write is collective, and each rank writes
one contiguous region. The program was written anew, so compare its rows only with each other.

The large costs are in the same rows as at 47821ca: partial saves, and many small collective writes to a stored file. No fix was timed alone.
Nothing was measured on several machines or with a fault, nor MPI-IO on servers, on a file that exists, or reading.

## At the end

f2a3dec and eecc435, with the machine's size, the rows and the method of the last section. No run is left out, and there was none to warm up.
f2a3dec went first in each pair. The host was busiest during its third run. The MPI-IO program was written anew again.

| | f2a3dec | eecc435 | ratio of the medians |
| --- | --- | --- | --- |
| full save, on 10 servers | 0.98, 1.10, 1.20 | 1.17, 1.10, 1.11 | 1.01, but the first pair is 20% slower |
| full save, `segments` | 0.64, 0.78, 0.93 | 0.72, 0.74, 0.82 | 0.94, but the first pair is 13% slower |
| full save, `flat` | 0.97, 1.06, 1.03 | 1.02, 0.91, 1.06 | 0.99, within the noise |
| save of 2%, on servers | 0.097, 0.090, 0.098 | 0.72, 0.70, 0.70 | **7** |
| save of 2%, `segments` | 0.047, 0.044, 0.049 | 0.85, 0.84, 0.77 | **18** |
| stored file, one collective write of 64 MiB a rank | 0.23, 0.22, 0.20 | 0.24, 0.23, 0.23 | 1.07, and slower in each pair, by 6 to 14% |
| stored file, 200 of 256 KiB | 0.19, 0.14, 0.13 | 1.76, 1.66, 1.54 | **12** |
| stored file, 1,000 of 4 KiB | 0.068, 0.131, 0.065 | 0.39, 0.31, 0.31 | **4.6** |
| ordinary path, one of 64 MiB | 0.23, 0.26, 0.26 | 0.32, 0.25, 0.27 | 1.04, but the first pair is 38% slower |
| ordinary path, 200 of 256 KiB | 0.28, 0.19, 0.21 | 0.26, 0.23, 0.24 | 1.14, and the ranges overlap |
| ordinary path, 1,000 of 4 KiB | 0.087, 0.122, 0.115 | 0.066, 0.087, 0.087 | 0.76, and the ranges touch |
| HDF5, 500 datasets of 512 bytes, collective | 0.120, 0.110, 0.106 | 0.136, 0.125, 0.119 | 1.14, and slower in each pair, by 12 to 14% |
| the same, independent | 0.081, 0.075, 0.062 | 0.085, 0.158, 0.083 | 1.13, and slower in each pair, by 5 to 111% |
| HDF5, 4 datasets of 64 MiB, collective | 0.57, 0.51, 0.46 | 0.50, 0.48, 0.47 | 0.95, within the noise |

The median of a run hides the fourth full save on servers: 0.99, 1.37, 1.52 against 1.43, 2.14, 1.41.
HDF5 is four ranks that save a new stored file in `segments`, from `H5Fcreate` to the end of `H5Fclose`. Each writes a quarter of every dataset.
The datasets are contiguous and hold doubles, and no type is converted.

The large costs are where they were at 93c5782. In `segments`, a save of 2% now takes about as long as a full one, and took longer in two runs of three.
No fix was timed alone. Nothing was measured on several machines or with a fault, nor MPI-IO on servers, on a file that exists, or reading.

## After the fixes of servers' numbers, late answers and the clients

58ee616e and 70ce4b0c took turns on one machine of 32 cores, three runs each. Its disk grew slower after the first run.

| | 58ee616e | 70ce4b0c | |
| --- | --- | --- | --- |
| save of 2 GB, on 10 servers | 0.90, 1.30, 1.35 | 1.26, 1.32, 1.35 | within the noise |
| save of 2 GB, `segments` | 0.72, 0.99, 1.02 | 0.97, 0.94, 1.06 | within the noise |
| save of 2 GB, `flat` | 0.83, 1.15, 1.15 | 1.08, 1.10, 1.23 | within the noise |
| its restart, on servers | 0.91, 1.12, 0.93 | 0.79, 0.86, 0.97 | no slower |
| its restart, `segments` | 0.66, 0.91, 0.83 | 0.85, 0.79, 0.84 | within the noise |
| its restart, `flat` | 0.57, 0.63, 0.65 | 0.69, 0.64, 0.70 | 9% longer |
| save of 8 MB, on servers | 0.038, 0.038, 0.037 | 0.040, 0.040, 0.050 | 7% longer |
| save of 8 MB, `segments` | 0.028, 0.026, 0.025 | 0.026, 0.029, 0.028 | 8% longer |
| save of 8 MB, `flat` | 0.036, 0.034, 0.036 | 0.040, 0.038, 0.040 | 10% longer |
| stored file, one collective write of 64 MiB a rank | 0.27, 0.26, 0.27 | 0.30, 0.30, 0.33 | 11% longer |
| stored file, 16,384 independent writes of 4 KiB | 0.19, 0.18, 0.21 | 0.21, 0.22, 0.23 | 16% longer |
| ordinary path, that collective write | 0.30, 0.26, 0.28 | 0.27, 0.29, 0.31 | the same |
| ordinary path, those independent writes | 0.59, 0.66, 0.70 | 0.64, 0.65, 0.67 | the same |
| a cold `sheaf up` of 64 servers | 0.31, 0.21, 0.24 | 0.55, 0.57, 0.60 | **2.3 times as long** |

A save is the median that `sheaf bench -n 16 --nodes 4` gives, of 4 large saves or 40 small ones. MPI-IO is `bench/scripts/mpiio_calls.py` on four ranks of Open MPI.
Only the fixes together were timed, and nothing with a fault or through Fortran.

## After encryption and the read-back

03348361 and 64b09199 took turns on one machine of 32 cores, three runs each. Both were release builds with 16 units of code generation. Times are in seconds.

| | 03348361 | 64b09199 | |
| --- | --- | --- | --- |
| save of 2 GB, on 10 servers | 0.70, 1.12, 1.25 | 1.54, 1.80, 1.87 | **61% longer** |
| save of 2 GB, `segments` | 0.71, 0.86, 0.91 | 0.78, 0.88, 0.85 | within the noise |
| the same with `SHEAF_KEEP=1` | 0.79, 1.03, 1.02 | 1.40, 1.47, 1.47 | **44% longer** |
| save of 2 GB, `flat` | 0.82, 0.92, 1.04 | 0.90, 1.05, 1.06 | 14% longer |
| its restart, on servers | 0.75, 0.85, 1.24 | 0.64, 0.74, 0.74 | no slower |
| its restart, `segments` | 0.64, 0.70, 0.75 | 0.71, 0.74, 0.71 | within the noise |
| its restart, `flat` | 0.52, 0.65, 0.62 | 0.50, 0.54, 0.55 | no slower |
| save of 8 MB, on servers | 0.031, 0.033, 0.034 | 0.043, 0.043, 0.043 | 30% longer |
| save of 8 MB, `segments` | 0.023, 0.023, 0.022 | 0.030, 0.026, 0.026 | 13% longer |
| the same with `SHEAF_KEEP=1` | 0.022, 0.022, 0.023 | 0.031, 0.032, 0.029 | 41% longer |
| save of 8 MB, `flat` | 0.029, 0.030, 0.033 | 0.038, 0.034, 0.034 | 13% longer |
| its restart, on servers | 0.032, 0.035, 0.034 | 0.040, 0.041, 0.041 | 21% longer |
| its restart, `segments` | 0.016, 0.018, 0.019 | 0.020, 0.022, 0.021 | 17% longer |
| its restart, `flat` | 0.016, 0.016, 0.018 | 0.022, 0.023, 0.023 | 44% longer |

A save is the median that `sheaf bench -n 16 --nodes 4` gives, of 4 large saves or 40 small ones. All runs together took 25% more processor time.
Where disks are the limit, a save on servers takes twice as long: a tester's paced save with 120 s of writes took 256 to 318 s, which is past the four minutes that the first user has.
Only the fixes together were timed, on one machine. MPI-IO was not, nor its read-back on Lustre, nor the copy of a path that is left to MPI.

## From 58ee616e to a1261130

The two took turns on one idle machine of 32 cores, three runs each, built with `make`. No run is left out, and there was none to warm up. The disk grew slower as the runs went on.

| `sheaf bench -n 16 --nodes 4`, seconds | 58ee616e | a1261130 | |
| --- | --- | --- | --- |
| save of 2 GB, on 10 servers | 0.84, 1.03, 1.08 | 1.53, 1.64, 1.67 | **60% longer** |
| save of 2 GB, `segments` | 0.64, 0.85, 0.81 | 0.78, 0.80, 0.85 | within the noise |
| save of 2 GB, `flat` | 0.79, 0.92, 1.02 | 0.87, 0.88, 1.02 | within the noise |
| its restart, on servers | 0.67, 0.64, 0.66 | 0.71, 0.83, 0.77 | 18% longer |
| its restart, `segments` | 0.61, 0.81, 0.75 | 0.71, 0.69, 0.76 | within the noise |
| its restart, `flat` | 0.59, 0.55, 0.60 | 0.55, 0.57, 0.58 | within the noise |
| save of 8 MB, on servers | 0.031, 0.032, 0.034 | 0.038, 0.038, 0.044 | 19% longer |
| save of 8 MB, `segments` | 0.023, 0.019, 0.027 | 0.022, 0.022, 0.027 | within the noise |
| save of 8 MB, `flat` | 0.031, 0.027, 0.036 | 0.029, 0.029, 0.037 | within the noise |
| its restart, on servers | 0.034, 0.033, 0.037 | 0.039, 0.039, 0.043 | 15% longer |
| its restart, `segments` | 0.016, 0.017, 0.016 | 0.019, 0.019, 0.025 | 19% longer |
| its restart, `flat` | 0.018, 0.015, 0.017 | 0.018, 0.019, 0.023 | 12% longer |

A save is the median of 4 large saves or 40 small ones.

| `large-node`, bound ranks, GB/s | 58ee616e | a1261130 | |
| --- | --- | --- | --- |
| a file for each rank, in the case `segments`: write | 22.0, 21.8, 22.3 | 21.8, 20.6, 21.6 | |
| read | 16.8, 16.7, 16.4 | 16.2, 17.0, 16.7 | |
| `segments`: save | 17.7, 15.6, 17.0 | 16.5, 16.3, 16.1 | within the noise |
| restart | 14.3, 14.1, 13.9 | 14.8, 15.0, 13.7 | within the noise |
| `flat`: save | 2.0, 2.0, 1.8 | 2.0, 1.9, 1.8 | the same |
| restart | 7.4, 7.2, 7.2 | 7.4, 7.2, 7.4 | the same |
| servers: save | 7.2, 7.1, 7.0 | 4.3, 4.3, 4.2 | **66% longer** |
| restart | 9.1, 8.7, 8.6 | 7.2, 6.9, 7.1 | 22% longer |

| `peers`, seconds | 58ee616e | a1261130 | ADIOS2, beside a1261130 |
| --- | --- | --- | --- |
| 4 GB in memory: first save | 0.23, 0.19, 0.19 | 0.19, 0.21, 0.19 | 0.27, 0.26, 0.27 |
| later save | 0.19, 0.18, 0.18 | **0.62, 0.66, 0.64** | 0.28, 0.26, 0.27 |
| restart | 0.26, 0.25, 0.24 | 0.11, 0.12, 0.12 | 0.29, 0.27, 0.29 |
| on another grid | 0.60, 0.60, 0.57 | 0.64, 0.57, 0.63 | 0.59, 0.65, 0.63 |
| 4 GB on one disk: first save | 0.98, 1.65, 1.65 | 1.50, 1.64, 1.75 | 1.46, 1.61, 1.54 |
| later save | 1.06, 1.60, 1.55 | **3.34, 3.75, 3.80** | 1.14, 1.79, 1.80 |
| restart | 1.29, 1.32, 1.25 | 1.30, 1.33, 1.43 | 1.10, 1.03, 1.07 |
| on another grid | 1.77, 1.88, 1.86 | 1.82, 1.69, 1.83 | 1.34, 1.30, 1.32 |
| 400 variables in memory: first save | 0.029, 0.027, 0.022 | 0.032, 0.029, 0.029 | 0.016, 0.020, 0.016 |
| later save | 0.016, 0.017, 0.015 | **0.035, 0.033, 0.043** | 0.012, 0.011, 0.012 |

`peers` keeps one checkpoint, so the likely cause of its slower later saves is the read-back. That ends Sheaf's lead over ADIOS2 there. The quicker restart in memory was not traced.

## From a1261130 to 5f7763fe

In the same way, but with 16 units of code generation and no link-time optimisation. No row differs by more than the noise. MPI-IO and Fortran were not timed.

| seconds | a1261130 | 5f7763fe |
| --- | --- | --- |
| save of 2 GB, on 10 servers | 1.39, 1.78, 1.85 | 1.58, 1.71, 1.71 |
| save of 2 GB, `segments` | 0.69, 0.86, 0.92 | 0.78, 0.86, 0.81 |
| save of 8 MB, on servers | 0.044, 0.048, 0.048 | 0.047, 0.050, 0.043 |
| save of 8 MB, `segments` | 0.029, 0.029, 0.032 | 0.035, 0.033, 0.024 |

## After the fixes that followed 0.3.0

82c256a9 and e37b6edd took turns on one idle machine of 32 cores, on ext4, three runs each. Both were built by `make mpiio`, without debug information.
No run is left out, and there was none to warm up. 82c256a9 went first in each pair, and large saves grew slower as the runs went on.

| milliseconds | 82c256a9 | e37b6edd | ratio of the medians |
| --- | --- | --- | --- |
| `should_stop`, 16 ranks | 0.544, 0.501, 0.548 | 1.021, 1.043, 1.040 | **1.9** |
| tiny save, `SHEAF_FILES` | 42.0, 37.4, 47.2 | 48.9, 51.4, 65.7 | **1.22**, and slower in each pair, by 16 to 39% |
| the job's first such save | 61.6, 56.0, 72.8 | 70.8, 82.6, 77.7 | 1.26, and slower in each pair, by 7 to 48% |
| tiny save, `SHEAF_PATHS` | 7.5, 5.1, 6.2 | 5.8, 5.9, 7.7 | 0.95 |
| the job's first such save | 9.9, 9.0, 9.7 | 9.0, 51.3, 12.3 | 1.27, with one slow run that is not explained |
| save of 8 MB, on 10 servers | 40.7, 42.0, 43.6 | 40.3, 39.5, 41.6 | 0.96 |
| save of 8 MB, `segments` | 26.2, 29.7, 27.0 | 28.0, 27.8, 32.8 | 1.04 |
| save of 8 MB, `flat` | 36.2, 37.0, 36.3 | 37.3, 34.8, 39.7 | 1.03 |
| its restart, on servers | 37.8, 38.0, 38.0 | 37.9, 38.6, 41.5 | 1.02, and slower in each pair, by up to 9% |
| its restart, `segments` | 22.2, 20.1, 20.5 | 20.9, 22.8, 21.5 | 1.05 |
| its restart, `flat` | 22.7, 19.1, 19.4 | 18.1, 19.4, 19.4 | 1.00 |
| save of 2 GB, on 10 servers | 1399, 1754, 1778 | 1608, 1827, 1845 | 1.04, and slower in each pair, by 4 to 15% |
| save of 2 GB, `segments` | 696, 854, 970 | 793, 853, 864 | 1.00 |
| save of 2 GB, `flat` | 808, 942, 1009 | 924, 973, 1047 | 1.03, and slower in each pair, by 3 to 14% |
| its restart, on servers | 759, 765, 787 | 818, 767, 760 | 1.00 |
| its restart, `segments` | 860, 902, 948 | 893, 951, 981 | 1.05, and slower in each pair, by 4 to 5% |
| its restart, `flat` | 622, 595, 567 | 593, 626, 683 | 1.05 |

A save is the median that `sheaf bench -n 16 --nodes 4` gives, of 4 large saves or 40 small ones. A restart is one call, on another grid.
`should_stop` is the slowest rank's median in `sheaf run -n 16 -- stopper 2000`, in a folder.
In a tiny save, four ranks of Open MPI open one file, write 4 KiB each in one collective call, and close it. The figure is the median of the 40 saves after the first.
Under `SHEAF_FILES` the store is a folder, so the file is `flat`.

Only the first two rows have ranges that do not overlap. `should_stop` now [confirms each answer by a second poll](should-stop.md#one-outcome).
The slower save under `SHEAF_FILES` was not traced. All runs together took 5% more processor time.
No fix was timed alone. Nothing was measured on several machines or with a fault, nor MPI-IO on servers.

## Costs that testers saw in single fixes

These are single runs on a loaded machine.

| fix | cost |
| --- | --- |
| [an etcd head is seconded](bugs/flipped-version-in-etcd-splits-the-members.md) | the median of ten jobs' small calls was 1.5 to 2 times as long, under faults |
| [large collective writes are compressed](bugs/large-collective-write-was-not-compressed.md) | with `SHEAF_COMPRESS=on`, fine-grained ones take 2 to 9 times as long, and up to 165 MB more on one rank |
| [Fortran looks for freed variables](bugs/fortran-claims-take-memory.md) | 2 to 3 ms a call, and two more passes over each variable on the heap |
