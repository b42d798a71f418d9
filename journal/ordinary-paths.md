# Ordinary paths

This entry was written afterwards, from the code, its commits and the recorded results. An option with no figure was judged by
reasoning, and there is no record that it was tried.

## The problem

Through `sheaf:` a model's netCDF or HDF5 file was out of reach of `stat`, `rename`, `ncdump` and every serial program, unless it was
exported. Users want the same file in the same place, and from Sheaf only that a crash leaves the previous one whole.

## Where the record is

| option | verdict |
| --- | --- |
| a catalog beside the file, as in a flat store | other programs make, change and rename the file, so the catalog would often be wrong |
| write in place, with an undo log | until someone replays the log, every other program sees half a file |
| **a hidden file in the same directory, which the close renames** | the file is the only record. The price is no checksums and no older checkpoints |

Races between jobs are decided by changes to directories, and none by a lock or a clock. A draft becomes the file only by a rename from a
name that is never made again, so removing that name fences a job however long it was paused. `test_path_crashes.py` kills, pauses and
refuses a job at each of its changes to the file system. That found a close which reported success for a draft that had been removed.

## How bytes move

These are seconds for 1 GiB from 8 ranks, synced, on ext4. All are medians of three, from [results/ordinary-paths.txt](results/ordinary-paths.txt).

| | chosen | tried | ROMIO |
| --- | --- | --- | --- |
| 4 MiB writes | page cache 0.38 | direct I/O 0.58, with `fallocate` first 0.57 | 0.60 |
| 8-byte pieces, exchanged | page cache 0.57 | direct I/O 0.87, with `fallocate` first 0.80 | about 40 (5.2 for 128 MiB) |
| writes of 47,008 bytes | writeback each 4 MiB 1.01 | each 1 MiB 0.97, none 1.06 | 1.23 |
| cold 4 MiB reads | `SEQUENTIAL` 0.28 | no advice 0.32, direct 0.40, `WILLNEED` 0.35 | 0.28 |

The first version used direct I/O, as the folder does, and that was the wrong guess. The page cache also gathers small writes, so the
library keeps no buffer. A later run of all cases is in [mpiio-small-calls.md](mpiio-small-calls.md#second-round).

FUSE is the exception. Its page cache showed bytes that other nodes had overwritten, so drafts bypass it. Every write is then a request,
and an independent write of tiny pieces makes one for each: a test with up to 50,000 pieces a call had not ended after 5 minutes on an idle CephFS.
ROMIO rewrites the gaps under a lock, which we cannot take. That test now has 100 pieces a call there, and the guide states the limit.

## What reopening costs

A new file starts as a hole. A megabyte of the old one is copied just before a write to part of it, or else at the close, by all ranks.
Copying all at the open would double the cost of the usual case, in which everything is overwritten.

| a file of 1 GiB, in seconds | ROMIO | ext4 | XFS, which shares blocks |
| --- | --- | --- | --- |
| overwrite it in 4 MiB blocks | 0.41 | 0.45 | 0.54 |
| overwrite it in 47,008-byte records | 2.40 | 1.03 | 1.86 |
| change 8 bytes a rank | 0.003 | **0.58**, and 0.82 in a later run | **0.21** |

So a small change costs a copy of the file. That cannot be avoided while the old file must stay whole and the file system cannot share
blocks. A close that copies for over 10 s says so. Creating and reading 200 small files took 0.59 s, where ROMIO took 0.33.

## What an independent review found

Each now has a test in `test_paths.py` or `test_path_crashes.py`.

- **An open that failed could drop other opens' writes.** It had joined the draft first, and so could be the last to leave, with no means to
  commit. Joining is now the last step of an open.
- **`cp` onto the file went unnoticed**, since it keeps the inode, and the close mixed three files. The draft now remembers the old file's size
  and modification time. `touch` therefore fails the close too, unless the job has emptied the file. We preferred that to a mixture.
- **A short direct read left stale pages on ceph-fuse**, which a later job copied into the file. Reads now stop at the file's size, and
  what is inherited bypasses the cache too.
- Only one kind of write freed a dead job's draft on a full disk, and a close without descriptors waited for ever.

## A start time that was rounded the wrong way

A job passes over drafts that are older than its own process, since a dead job may have had its name. The kernel gives a process's start only to 10 ms, rounded
down. So a job that began within 10 ms of a dead one's draft joined that draft, and its close succeeded and committed nothing. The test of this case failed once, on an
idle machine, and then in 25 of 80 tries by itself. The start is now rounded up, and 200 tries pass. Clocks that differ between nodes can still cause it if `SHEAF_JOB` is reused, and the guide says so.
