# Compression

## The problem

At scale a save waits for shared storage while the node's cores are idle, and real restart files shrink 1.3 to 1.9 times. Nobody should have to ask for that, and it must cost nothing where it does not pay.

Unless it says otherwise, a figure is from `bench/scripts/compression` with 2 GB of FV3GFS's restart files, on an idle machine of 32 cores. Eight ranks have eight cores.
"Slow" is nine servers under `--model pfs`, which is 0.25 GB/s of data for each of those cores. Each has three runs in turn: [results/compression.txt](results/compression.txt).

## Where it happens

A window is encoded **in its own memory**, by the task that holds it. A second buffer would have needed a budget of its own, which lies unused whenever nothing is compressed.
No block grows, so the output never overtakes the input.

A window stays one group, so its stripes shrink with it, and the number of requests never grows. Packing windows into full groups would keep stripes at 1 MiB, but entries would then share
groups, and rebuilding would have to know. Narrower groups of longer stripes pay for their parity: by the model's costs they gain 4%. Neither was built. Stored bytes end at a page, for direct I/O.

Blocks have 64 KiB. With a shuffle of 8 bytes and zstd, FV3GFS shrinks 1.73 times in those, and 1.72 in blocks of 1 MiB.

## The codec

By the time of a later save to slow storage, with `on`. Plain, it takes 1.13 to 1.16 s.

| | seconds | size |
| --- | --- | --- |
| planes, zstd at level 1 | 1.03, 1.00, 0.89 | 0.581 |
| level -2 | 0.98, 0.83, 0.83 | 0.613 |
| level -5 | 0.84, 0.81, 0.80 | 0.634 |
| planes, lz4 | 0.82, 0.81, 0.79 | 0.640 |
| pco at level 4, told that the words are big-endian doubles | 1.66, 1.75, 1.65 | 0.677 |

The best ratio is the slowest but one, since the cores become the limit. zstd's negative levels match lz4, so one library serves: `auto` takes level -4, and `on` level 1. lz4 and pco are in a08b5c92, which the next commit undoes.

What each step gains by itself, as ratios, at level 1. All but the first column are synthetic.

| | FV3GFS | smooth doubles | smooth floats | ocean with land | floats as doubles | a level repeated |
| --- | --- | --- | --- | --- | --- | --- |
| a shuffle of 8 and zstd, 1 MiB blocks | 1.73 | 1.27 | 1.51 | 1.72 | 3.33 | 267 |
| the same, 64 KiB | 1.73 | 1.24 | 1.49 | 1.71 | 2.92 | 17 |
| a frame for each plane | 1.75 | 1.27 | 1.51 | 1.71 | 3.27 | 17 |
| and planes of noise left raw | 1.75 | 1.27 | 1.51 | 1.68 | 3.27 | 1.3 |
| and differences, where a sample favours them | 1.76 | 1.33 | 1.54 | 1.79 | 3.97 | 1.3 |
| and words of 4 bytes | 1.66 | 1.15 | 1.61 | 1.55 | 2.76 | 3.9 |

Leaving noise raw spares a third of the time. But a sample cannot see a level that repeats, so one such plane of each block is tried all the same. Repeats further apart than a block are lost:
that is the price of small reads. The word size comes from counting equal bytes at distances of 4 and 8. Named arrays could say it, but a window holds several, and the count serves both.

## When `auto` compresses

Timing the writes is not enough, because they are slow too where the processor is the limit. Trying both ways and comparing needs more windows than a strand has. So there are two tests (`store/encode/pacing.rs`):

1. Encoding must take less than 0.6 of storage's time for the same bytes, and less than three times what it spares storage.
2. It may use only time in which the thread and its cores would be idle, by the kernel's counts. That also keeps it off the cores of a model that computes, so it need not know which saves are in the background.

| later saves | slow | servers in memory |
| --- | --- | --- |
| `off` | 1.16, 1.13, 1.13 | 0.41, 0.40, 0.37 |
| at first: level -2, 1.5 times what it spares, a tenth of the time left idle | 0.94, 1.04, 0.91 | 0.41, 0.38, 0.38 |
| three times what it spares, a fiftieth left idle | 0.81, 0.82, 0.79 | **0.66, 0.51, 0.52** |

The first compressed only half to three quarters of the windows. The second shows that idle time is no proof: against fast servers a rank is idle because its windows are in flight, and encoding one delays the next.
Hence the bound of 0.6.

**The constants as they are now have not been timed on an idle machine.** They lie between those two rows, with level -4. Run `bench/scripts/compression FOLDER slow servers` before quoting a figure for them.

## Where it stands

With the first constants, over `off`, for later saves.

| | aim | reached |
| --- | --- | --- |
| fields on slow storage | 0.7 | **0.81, 0.92, 0.80**. The second row above has 0.70, 0.73, 0.70 |
| fields in a folder in memory; on servers in memory | 1.05 | 0.88, 1.13, 1.15, with nothing compressed; 1.00, 0.94, 1.02 |
| noise on slow storage; in a folder; on servers | 1.05 | 1.00, 1.00, 0.99; 0.99, 0.95, 0.93; 0.93, 1.02, 0.96 |
| a restart from slow storage; on another grid | 1.0 | 0.81, 0.86, 0.77; 0.74, 0.87, 0.90 |
| random reads of 4 KiB through the mount, with `on` | 2 | 1.44, 1.60, 1.70 |

Saves to memory take 0.2 s, and vary by more than the aim allows with either setting. On slow storage about 0.13 s of a save do not shrink with its bytes, so at 2 GB even free compression would give 0.66.
