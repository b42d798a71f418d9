# 8+1 against 16+2

## The problem

With 256 servers, a second loss before repair takes some group of nearly every checkpoint. Two parity stripes
survive that, but 8+2 puts 11% more bytes on the wire and on the disks than 8+1. 16+2 puts the same. The question is
what else it costs.

## What was built

A cluster with `parity = 2` and at least 19 failure domains writes groups of 16+2. Smaller ones keep to 8+2, so that
windows have only two large sizes. The parity of a new cluster is chosen in `Cluster::default_parity`.

| | 8+1 | 16+2 |
| --- | ---: | ---: |
| window | 8 MiB | 16 MiB |
| windows in an aggregator's 256 MB | 8 | 4 |
| servers that a writer chooses among, and so parts of a large segment, at least | 18 | 27 |
| stripes read to rebuild one | 8 | 16 |

The budgets are in bytes, and did not change. With 20 servers on one machine, an aggregator peaked at 148 MB, and at
154 MB with a server paused in mid-save.

## The code

Seconds of one core for a GB of data, checksums included when writing. Each cell has two runs of
`cargo run -p sheaf-store --example parity_cost`, or of the same program on the old code. The machine's load average was
above 100, and a bare XOR over memory took 0.18 s/GB, so compare the figures only with each other.

| | write | rebuild one stripe | rebuild two |
| --- | --- | --- | --- |
| 8+1, XOR | 0.21, 0.19 | 0.19, 0.18 | |
| 8+2, `reed-solomon-simd` | 0.72, 0.68 | 2.6, 1.5 | 4.6, 3.1 |
| 16+2, `reed-solomon-simd` | 0.83, 0.69 | 3.1, 3.7 | 6.6, 7.5 |
| 8+2, **P and Q** | 0.26, 0.20 | 0.19, 0.20 | 0.54, 0.51 |
| 16+2, **P and Q** | 0.21, 0.23 | 0.17, 0.20 | 0.45, 0.55 |

Rebuilding is counted by the data of the groups that it touches. A lost server is in twice as many groups' worth of
data with 16+2, so its repair reads twice as much.

`reed-solomon-simd` is made for thousands of shards. As we called it, it copied each group into fresh memory, and the
checksums needed a second pass. RAID 6's P and Q need only XOR and a doubling, which the compiler vectorises.
`multiversion` selects AVX2 at run time. Each block of 8 KiB is read from memory once, for P, Q and its checksum, and
the parity goes into recycled buffers. So the second stripe hides behind the wait for memory. One lost data stripe is
rebuilt from P alone.

Bindings to ISA-L were not tried. They need a C toolchain and an assembler, and a plain build needs only Rust.

This changed the stored bytes of the second parity stripe. No release that promises to read them has been made.

## On real machines

64 GB to 48 servers took 8.6 to 8.7 s with 16+2 and 8.4 to 8.5 s with 8+1, so **16+2 is the default from 19 failure domains up**.
It has two costs. A save of tiny pieces has half as many cells and twice the requests, and took 1.4 to 2.1 s against 1.5 to 1.6. And windows
are twice as large, so fewer fit: separate aggregators fell from 17 to 22.5 s until a node lent them four. Through MPI-IO a node
peaked at 288 to 315 MB, of a limit of 512.

## Checks

- A test pins P and Q to values from another program, and another rebuilds every pair of the 18 stripes.
- `sheaf-sim --scenario wide` runs jobs and drafts under all faults on 19 to 24 servers.
