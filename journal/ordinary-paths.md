# Ordinary paths

A model's file stays where it is, and gains one thing: a close replaces it at one stroke. The first design did that with an engine of its own, in place of MPI's.
It is [described below](#the-first-design-an-engine-of-our-own), and its last commit is 0756fae. The second passes every call through to MPI.

## Why the first design had to go

An outside trial found that it lost files which plain MPI keeps, and was 4 to 20 times as slow as ROMIO on CephFS. The causes had one root: we had replaced all of MPI-IO to gain a rename.

| what went wrong | why |
| --- | --- |
| A close succeeded, and there was no file | Only the job's *last* close committed, and the job was [a guess](job-names.md) |
| Stale bytes on NFS and Gluster | ROMIO knows how to lock and flush there, and we did not |
| Pieces with gaps took minutes | ROMIO rewrites the gaps under a lock. We made a request for each piece |
| A crash lost a history file that had been synced | Drafts were hidden, and removed by age |
| A `FILE*` that was open before lost its writes | The close gave the name to a new inode |

## The pass-through

MPI opens `sheaf-incomplete/NAME.<number>`, and the program gets MPI's own handle. [The comparison](mpiio-against-romio.md) has both designs beside ROMIO. Four things were hard.

### A file that is reopened

The previous version must stay whole, so someone has to copy it. The first design copied each megabyte just before a write to it, which needs to know where MPI writes.

| option | verdict |
| --- | --- |
| Copy at the open | HDF5 creates a file by opening it twice and then emptying it. That would copy it twice for nothing |
| Open the file itself, and switch handles at the first change | The first change can be independent, and an open is collective |
| Swap MPI's descriptors with `dup2` | It needs to know all that an MPI has open, and when |
| **A draft that is one hole, filled at the first access** | Emptying it first costs nothing. A read through a writable handle pays for a copy, which the first design did not |

### Descriptors that were open before

VTK's writers keep a `FILE*` across an MPI-IO open. A handle that only reads is the same case: neither MPI lets it sync, so it must share the writer's inode from the start.
If all ranks open the file, `/proc/self/fd` says exactly whether any has a descriptor. If only some do, nothing can.

| option | verdict |
| --- | --- |
| Leave the file to MPI unless all ranks open it | ParallelIO opens on some ranks only, so E3SM would never be protected |
| Have each reader leave a mark | It writes in the directories of input files, and misses a `FILE*` |
| A lease, to find other processes that have the file open | It sees one node |
| **Keep the inode.** The draft is a link to the file, and before the first change a copy takes the file's name | Descriptors, hard links and the owner all just work. It copies even a file that is then emptied |

So there are two kinds of draft. The new inode is used whenever the job cannot tell the difference, since it is cheaper and also leaves other programs the version that they have open.
For hard links and the owner alone, the new inode is [copied back after the commit](bugs/paths-crash-parts-links.md).

### The opens of one job

They keep a count of handles in a small record, under a lock that only that job takes. A lock that nobody else waits for needs no lease: if its holder dies, so does the job.
The first close commits, so no handle that stays open can hold a commit up. That removed the heartbeat thread, the ages, and every wait for another job.

### Two jobs

A job links its draft to a private name, removes every other job's such name, checks the file, and renames. We first believed that checking the inode was enough for
a draft that keeps it. A test with four threads of rival jobs lost a successful write in its first run: one job had copied the file, another had changed and committed
the same inode, and the first then put its stale copy in place. A commit now removes rivals' copies too.

## What we learned about the MPIs

The first design was stricter than either MPI, and its tests relied on that. Run without the layer, both MPIs fail six of the eight clients in `test_rules.py`, and MPICH 4.0 hangs in one.
Those now test stored files only. On an ordinary path a program gets just what its MPI gives:

- Both put stray bytes in the gaps of a write that extends a file, and report a full count for a read past the end.
- OMPIO's `MPI_File_preallocate` fills the new space with old bytes, and now and then leaves a stray broadcast on the program's communicator. That hung a test
  of ours, and we looked for it in our own code first. Ten lines show it without the layer.
- OMPIO reports success after a short write, and MPICH after a nonblocking one that has failed. We first looked at `errno` after each call, and [a review](review-8.md) committed a
  file with a hole. The layer now watches the write calls themselves, which no MPI can hide.
- On ceph-fuse with its page cache, ROMIO's own rewriting of gaps reads stale pages, and damaged a quarter of the words in 7 of 7 runs. The tests on CephFS
  turn that cache off (`fuse disable pagecache`), and have their 50,000 pieces a call again. The layer's own copy always bypasses it.

CephFS held every node for up to 5 s whenever the lock's holder changed the directory while others polled it. A sync of the directory after taking and releasing
the lock did not cure that, since each change in between stalls too. A thread now syncs it every 25 ms while the lock is held, on FUSE only.

A file system that reported a size of zero, as a new CephFS does, made the layer leave every file to MPI for lack of room. Only the tests on CephFS showed that.

## PnetCDF

Version 1.15 writes through a driver of its own. The layer adds `nc_driver=mpiio` to `PNETCDF_HINTS` when it is loaded, which reaches a static PnetCDF too.
The hint is not enough: in either driver PnetCDF decides `NC_NOCLOBBER` with `lstat`, and clobbers with `unlink`. For a shared library the layer wraps `ncmpi_create`.
A static one gives itself away by three steps in a row: it passes a hint of ours to `MPI_Info_set`, asks about a path, and removes that very string.

## The first design: an engine of our own

This part was written afterwards, from the code, its commits and the recorded results. An option with no figure was judged by reasoning.

### The problem

Through `sheaf:` a model's netCDF or HDF5 file was out of reach of `stat`, `rename`, `ncdump` and every serial program, unless it was
exported. Users want the same file in the same place, and from Sheaf only that a crash leaves the previous one whole.

### Where the record is

| option | verdict |
| --- | --- |
| a catalog beside the file, as in a flat store | other programs make, change and rename the file, so the catalog would often be wrong |
| write in place, with an undo log | until someone replays the log, every other program sees half a file |
| **a hidden file in the same directory, which the close renames** | the file is the only record. The price is no checksums and no older checkpoints |

Races between jobs are decided by changes to directories, and none by a lock or a clock. A draft becomes the file only by a rename from a
name that is never made again, so removing that name fences a job however long it was paused. `test_path_crashes.py` kills, pauses and
refuses a job at each of its changes to the file system. That found a close which reported success for a draft that had been removed.

### How bytes move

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

### What reopening costs

A new file starts as a hole. A megabyte of the old one is copied just before a write to part of it, or else at the close, by all ranks.
Copying all at the open would double the cost of the usual case, in which everything is overwritten.

| a file of 1 GiB, in seconds | ROMIO | ext4 | XFS, which shares blocks |
| --- | --- | --- | --- |
| overwrite it in 4 MiB blocks | 0.41 | 0.45 | 0.54 |
| overwrite it in 47,008-byte records | 2.40 | 1.03 | 1.86 |
| change 8 bytes a rank | 0.003 | **0.58**, and 0.82 in a later run | **0.21** |

So a small change costs a copy of the file. That cannot be avoided while the old file must stay whole and the file system cannot share
blocks. A close that copies for over 10 s says so. Creating and reading 200 small files took 0.59 s, where ROMIO took 0.33.

### What an independent review found

Each now has a test in `test_paths.py` or `test_path_crashes.py`.

- **An open that failed could drop other opens' writes.** It had joined the draft first, and so could be the last to leave, with no means to
  commit. Joining is now the last step of an open.
- **`cp` onto the file went unnoticed**, since it keeps the inode, and the close mixed three files. The draft now remembers the old file's size
  and modification time. `touch` therefore fails the close too, unless the job has emptied the file. We preferred that to a mixture.
- **A short direct read left stale pages on ceph-fuse**, which a later job copied into the file. Reads now stop at the file's size, and
  what is inherited bypasses the cache too.
- Only one kind of write freed a dead job's draft on a full disk, and a close without descriptors waited for ever.
