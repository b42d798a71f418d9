# Many small variables

## The problem

With 32 bound ranks and storage in memory, 400 variables of 250 KB took 68 ms to save, and tuned ADIOS2 took 12. A job's first save was as far
off. Besides, every rank had just begun to send a list of all its arrays in each save, and nobody had timed that.

All figures are milliseconds from `bench/yardsticks/peers` with `cases=small saves=8`, on an idle machine of 32 cores, with `SHEAF_KEEP=1`. A run's
figure for later saves is the median of seven. Each change was switched off by itself in one build, which ran in turn with 3f5e5dc8.

## What each change gains

| | later saves, three runs | first save |
| --- | --- | --- |
| 3f5e5dc8 | 68, 80, 67 | 99, 106, 92 |
| with [strands](strands.md), and each rank sending its list | 95, 70, 73 | 88, 86, 117 |
| and digests | 69, 68, 68 | 94, 138, 85 |
| and short strands, without digests | 20.2, 21.7, 24.4 | 35, 30, 39 |
| both | 19.4, 15.7, 16.3 | 30, 31, 24 |

**The cost was not fixed, as had been assumed.** A rank has 3 MB, which was too little for a strand, so the leader's one core summed and wrote
all 100 MB. Now a rank with a stripe gets a strand in a folder, if such ranks of its node have four groups together. Below that the leader needs
under 20 ms, and a file for each rank is a poor bargain. That bound is reasoned, and other values were not tried.

**Digests.** The leader took about 5 ms to decode and merge 32 lists. Now rank 0 sends its list, and the others a digest that leaves out where their
blocks lie. If the digests differ, the call is made again with whole lists, and the job sends those from then on. So a job whose ranks differ, even by an
attribute that only one gives, pays one more call once and gains nothing. A leader that kept each rank's last list would have helped those too. It was not
built: it does nothing for a first save, and it must still merge.

**Expiry** looked at the length of each file of the checkpoint that was about to go: 33 calls, each handed to another thread. A checkpoint beyond those
that are kept expires unless it cannot be read, and one file of each directory shows that. The step fell from 1.4-1.9 ms to 0.6. That is lost in the
noise of a whole save (15.9, 17.2 and 15.1 without it). Expiry stays before the outcome. What is left of it is a rename, and moving that would let a rank that has
returned still see the expired checkpoint. The deleting was in the background already.

## What gained nothing

- **Leaving out the refreshes** that do nothing on a local file system, about 17 hand-offs: 19.0, 17.4 and 18.1. Of the leader's calls to the file
  system only about 90 came before the outcome, and not the 400 that had been feared.
- **Growing the leader's table of descriptors while the job joins** (9b53bced, since removed). A first save stalls for 8 ms before any rank copies, and a
  trace showed one `open` that took 10.7 ms to return descriptor 64. But the stall stayed: 26.6 with the change, and 27.8, 31.8 and 27.1 without.
  The folder's reserve is written at that moment, on the leader's core. That is the next suspect, and is untested.

Windows of 256 KiB in place of 1 MiB gave 16.9, 16.9 and 16.2, and 15% less processor time. Strands have since come to use 512 KiB.

## Where it stands

Medians, with the range.

| | 3f5e5dc8 | now | ADIOS2 |
| --- | --- | --- | --- |
| later saves | 86 (72-89) | 16.5 (14.8-17.8) | 14.1 (12.7-15.6) |
| the same, keeping two checkpoints | | 18.8 (15.0-19.3) | |
| first save | 93 (88-102) | 26.6 (24.6-31.5) | 26.9 (18.1-33.2) |
| restart | 56 (56-67) | 24 (21-28) | 24 (23-31) |
| restart on another grid | 49 (48-58) | 65 (63-272) | 24 (23-32) |
| processor seconds a GB saved | 1.8 | 2.0 | 4.3 |

Later saves take 1.17 times as long as ADIOS2's, and the aim was 1.0. Of a save, ranks entering takes 1.3 to 2.5 ms, opening and planning 1.2 to 1.7,
handing out the strands 1.2, the bytes 7 to 8, the commit 2.3 to 2.8, and telling 32 ranks 1 to 2.3. A bare file for each rank takes 4.2 to 5.6. All but the
bytes is one step after another, mostly on the leader's core, and that is now the limit. Rows are not expanded again in a repeated save.

## What short strands cost

On one disk they gain a save nothing, since the disk is the limit.

| | with | without |
| --- | --- | --- |
| later saves | 57, 60, 60 | 58, 61, 64 |
| processor seconds a GB saved | 2.3 to 2.4 | 1.3 to 1.4 |
| restart | 50, 48, 46 | 79, 57, 60 |
| restart on another grid | 98, 108, 93 | 70, 62, 64 |

They were kept for the fourfold gain where storage is faster than a core. They have not been timed on a parallel file system, where each file costs
requests to a server. Rows of 32 to 500 bytes get no strands, and still take 135 to 167 ms, against 150 to 171.
