# What a rank is charged for

The library may take 128 MB a node, 4 MB a rank and 32 bytes a piece. The plainest way to check is
to read `VmHWM` in every rank of a C program, take off what the same program has without Sheaf, and
add up. That counts the library's code once for every rank, although the node has one copy. Batch
systems that add up resident sizes do the same, so it is the figure that matters.

By that measure v0.1.0 broke the promise on a node with more than about 30 ranks.

## Where it went

A rank that is not a leader grew by 7.4 MB: 5.6 MB of `libsheaf.so`, 1 MiB of parcels, 0.5 MB of
`libm` (for tokio's `pow`), and about 0.4 MB of heap, stacks and relocations. Linux maps at least
64 KiB around every page of a file that is touched, and the code that a rank runs is spread all over.

Three suspects were innocent. The parcels are not in huge pages, the one thread's stack has 32 KiB
resident, and its malloc arena 56 KiB. There is no regex in the library.

## Options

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

`sheaf_join` divides the library's mappings into at most 1,024 stretches, which is 8 KiB each today,
and unmaps their pages before and after joining (`net/os/code.rs`). It leaves alone any mapping with
a page that differs from the file.

## Result

`VmHWM` over the same program without Sheaf, in MB. One node, 10 MB a rank, three saves and a restart.

| ranks | | a plain rank: median | worst | the leader | the node | its limit |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | before | 7.38 | 7.45 | 36.5 | 146 | 192 |
| 16 | after | 3.47 | 3.51 | 40.3 | 92 | 192 |
| 256 | before | 7.37 | 7.56 | 48.6 | **1,908** | 1,152 |
| 256 | after | 3.49 | 3.79 | 45.7 | 925 | 1,152 |

Those ranks hold contiguous blocks. With interleaved pieces the medians are 3.24, and the worst rank
that any run has shown had 3.94. A test holds a node of 96 ranks to the promise, in the test profile.

## What it costs

- **It saves no physical memory.** The pages were shared, and stay in the page cache. The stretches
  even take some, an estimated 0.2 MB of the kernel's for each rank.
- **Joining is slower**, because making a stretch takes a lock on the file that all ranks share. With
  256 ranks of the benchmark on one machine it went from 0.05 s to 1.8 s at 2,000 stretches, which is
  why there is a limit.
- A Rust program that links Sheaf statically is left alone, since the file is then mostly its own.
  It can ask, with `sheaf_net::os::start_lean`, as the benchmark's ranks do.
- The margin is a few hundred KB. The next things to take out would be `libm` and half the parcels.

## The 32 bytes a piece

The table takes 24. But where a piece of a read overlapped the one before it in part, it was split
in two entries. Eight ranks with four million such pieces each took 1,584 MB of an allowed 1,312.
Such a piece now stays one entry, and is trimmed as it is used: 813 MB.
