# What a rank is charged for

The library may take 128 MB a node, 4 MB a rank and 32 bytes a piece. That is counted as the sum of the
ranks' proportional set sizes (PSS), which is what the node really gives up: shared code counts once.

Version 0.2 held itself to the sum of resident sizes instead, and met that by remapping the host program's
code, which saved no memory and slowed joining. That was a wrong choice of measure, and the remapping is
gone. Meanwhile `sheaf bench` printed "IS EXCEEDED" and still succeeded.

## How to measure it

| option | verdict |
| --- | --- |
| sample `Pss` | The kernel keeps no peak of it: sampling saw 41 MB of a short peak of 157. And a machine that plays many nodes divides the code among them all |
| peak resident size, less the shared pages at the end | Code that is first run after the peak hides as much of the peak |
| **peak resident size, less the shared pages when the call began; and then every mapped file once a node, in full** | An upper bound, which needs no sampling and depends on no other process |

The last is `crates/local/src/footprint.rs`, which the benchmark, chaos and the C test share. The limit is
`limits::of_node`. Joining maps most of the code, so for joining alone the shared pages are those at its end.

Shared windows broke that bound. Every rank maps them, so they have to be subtracted, and they were subtracted as they stood at the
end. A private peak from before they were mapped was then hidden: 96 ranks that each took 6 MB for a moment showed 114 MB, as they did
without that. Not subtracting windows would charge each to every rank, and sampling would miss short peaks. So the peak is now also read
just before each window is mapped, and reduced only by the windows that were there then. The same ranks show 609 MB, and honest ones
113. One case is left: after a rest, a leader with an aggregator gives the windows' pages back, and its other ranks get them again by
page faults, which nothing announces. A peak that shows only in such a call can still hide.

That bound adds up peaks that need not coincide. Through MPI-IO ranks take turns at leading, so it gave 283 MB
where sampling gave 151. `test_memory.py` therefore reads and resets the peaks many times a second, and takes
the greater of that sum and of sampled `Pss`. It stops the ranks while it does so: before it did, its own test
lost a short peak between the reading and the reset.

## Before and after

One node, in MB, in the test profile, from one run each on a busy machine. "Before" has the remapping, and
counts the code of one rank.

| | limit | the library: before | after | sum of resident sizes: before | after | joining: before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `sheaf bench`, 16 ranks | 193 | 62 | 77 | 136 | 265 | 0.09 s | 0.05 s |
| `sheaf bench`, 256 ranks | 1,154 | 496 | 510 | 1,800 | 3,900 | 3.8 s | 0.8 s |
| `footprint.c`, 96 ranks | 512 | | 174 | under 512 | 911 | | |

The library's figure rose only because all the code is now charged, whether or not it is resident. The
benchmark's sum is larger than a C program's because its ranks are the whole `sheaf` command. MPI-IO's
figures are [with its other decisions](mpiio.md#many-files-and-many-communicators).

Once the benchmark could fail, `--pattern tiny --update 10` did, and the fault was the benchmark's. It charged the
library with spare room in its own list of pieces, and with lists that it had freed and the allocator had kept:
466 MB, against 316 without them. Its limit also counted only the update's few pieces, although the library enters
that call with the last call's table. The limit now takes the greater of the two calls' pieces, and is 416 MB there.
The first cure for the freed lists was `malloc_trim` before each call. That also released what the library had retained,
and so could hide growth from call to call. Now another process makes each list, and the rank reads it into a mapping.

## The 32 bytes a piece

The table takes 24. But where a piece of a read overlapped the one before it in part, it was split
in two entries. Eight ranks with four million such pieces each took 1,584 MB of an allowed 1,312.
Such a piece now stays one entry, and is trimmed as it is used: 813 MB.

## What 0.2 did about the sum of resident sizes

This is kept for whoever has a batch system that adds them up. All of it was removed.

### Where it went

A rank that is not a leader grew by 7.4 MB: 5.6 MB of `libsheaf.so`, 1 MiB of parcels, 0.5 MB of
`libm` (for tokio's `pow`), and about 0.4 MB of heap, stacks and relocations. Linux maps at least
64 KiB around every page of a file that is touched, and the code that a rank runs is spread all over.

Three suspects were innocent. The parcels are not in huge pages, the one thread's stack has 32 KiB
resident, and its malloc arena 56 KiB. There is no regex in the library.

### Options

Growth of a plain rank in KiB, after joining and after three saves and a restart. The peak is the
greater. *Small* is fat LTO, one codegen unit and `opt-level = "s"` for everything, which takes the
text from 5.1 MB to 3.1 MB.

| | release: joined | afterwards | small: joined | afterwards |
| --- | --- | --- | --- | --- |
| as it was | 5,780 | 7,036 | 4,900 | 6,156 |
| code unmapped after joining | 5,684 | 5,576 | 4,508 | 4,888 |
| and a fault maps 32 KiB at most | 4,884 | 4,348 | 4,088 | 4,164 |
| 16 KiB | 4,192 | 3,688 | 3,592 | 3,636 |
| **8 KiB** | **3,640** | **3,420** | 3,388 | 3,368 |
| 4 KiB | 3,184 | 3,072 | 2,972 | 3,076 |

I expected a smaller library to be the answer. It is not: nothing gets it near the 1.5 MB that there
is room for, and once only the code that runs is mapped, the size of the rest hardly matters. So the
release profile is unchanged, and so are its speed and its build time.

`sheaf_join` divided the library's mappings into at most 1,024 stretches, which is 8 KiB each,
and unmapped their pages before and after joining (`net/os/code.rs`). It left alone any mapping with
a page that differs from the file.

### Result

`VmHWM` over the same program without Sheaf, in MB. One node, 10 MB a rank, three saves and a restart.

| ranks | | a plain rank: median | worst | the leader | the node | its limit |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | before | 7.38 | 7.45 | 36.5 | 146 | 192 |
| 16 | after | 3.47 | 3.51 | 40.3 | 92 | 192 |
| 256 | before | 7.37 | 7.56 | 48.6 | **1,908** | 1,152 |
| 256 | after | 3.49 | 3.79 | 45.7 | 925 | 1,152 |

Those ranks hold contiguous blocks. With interleaved pieces the medians are 3.24, and the worst rank
that any run has shown had 3.94. A test held a node of 96 ranks to the promise, in the test profile.

### What it costs

- **It saves no physical memory.** The pages were shared, and stay in the page cache. The stretches
  even take some, an estimated 0.2 MB of the kernel's for each rank.
- **Joining is slower**, because making a stretch takes a lock on the file that all ranks share. With
  256 ranks of the benchmark on one machine it went from 0.05 s to 1.8 s at 2,000 stretches, which is
  why there is a limit.
- A Rust program that links Sheaf statically was left alone, unless it asked.
- The margin is a few hundred KB. The next things to take out would be `libm` and half the parcels.
