# The close of a flat file, and the commands that read a whole checkpoint

`flat` is the default for `SHEAF_FILES`, and its close had one rank copy the whole draft. With 32 ranks and 2 GB that copy took 2.2 s in memory, where ROMIO's whole save takes 1.5.
A bound rank has one core, on which it read, checked, rearranged, summed and wrote every byte, while 31 others spun in MPI.

Figures are from `bench/yardsticks/ways` on an idle machine of 32 cores, in the `quick` profile, three runs of each version in turn, unless they say otherwise.
They are medians in ms, with the worst in brackets. The old version is da1aa088.

## Who copies

| option | |
| --- | --- |
| no copy: ranks write into the image as they go | A draft's revisions never change, and other opens read them. An overwrite would change a revision under its checksums, and so would a write that lands late. Not built |
| rank 0, with threads on its node's cores | The other ranks spin there, and other nodes stay idle. Not built |
| a collective save from the draft, by the aggregators | It needs a job for every close, and would split the rules of a close between two processes. Not built |
| **rank 0 keeps the attempt, and gives ranges to the waiting ranks** | chosen |

A copier tries once. If it fails, rank 0 copies that range with all its retries, and the image counts as one that a replaced writer may have open. So no rule of the close changed.
A node has one copier unless the folder is local, because on Lustre the writers of one machine take turns. No network file system was timed.

| a later save of 2 GB through MPI-IO | memory | disk |
| --- | ---: | ---: |
| ROMIO | 1,420 (1,525) | 1,218 (1,296) |
| `segments`, which has no copy | 2,440 (2,502) | |
| `flat`, old | 4,689 (4,737) | 3,818 (4,240) |
| `flat`, shared | 3,131 (3,133) | 3,248 (3,274) |

So the copy in memory fell from about 2,250 to 690. The rest is the writing of the draft, which had yet to be made fast. With that, the save was still 2.2 times ROMIO's in memory and 2.7 on the disk, against a target of 0.8.
The copy was not timed on an idle machine together with [held writes](held-writes.md), nor with 400 variables. On a loaded one, a profile of 2 GB over their 32 layers had 0.4 s of checksums in all ranks,
and over 4 s in the kernel's faults and fresh pages. So larger windows, which would fetch less twice, were not tried.

On a disk the bytes pass three times, where ROMIO's pass once: the draft is written and synced, read past the cache, and written again. The next thing to try is a flat file's draft that stays in the page cache of a local disk.

**A wrong step.** The first version announced "no order" by broadcasting no bytes. An empty vector's address is 1, which is Open MPI's `MPI_IN_PLACE`, so every close aborted there, and none under MPICH.

## Many writers of one file in memory

tmpfs lets one `write` at a time into a file. This is a bare program that writes 2 GiB in pieces of 1 MiB, one run each, on a machine with a load of 30 to 60:

| | 1 process | 2 | 8 | 32 |
| --- | ---: | ---: | ---: | ---: |
| `pwrite` | 1,270 to 1,380 | | | 1,796 |
| a mapping, populated, and `memcpy` | | | 681 | |
| a mapping, populated, and `process_vm_readv` | | | 758 | 635 |
| a mapping, populated, and a pipe | | | 743 | |
| **a mapping, and `process_vm_readv`** | 2,719 | 1,463 | **584** | |

A mapping costs twice the processor time, so it is used from three writers on. `memcpy` would end the program with SIGBUS in a full tmpfs. The kernel's copy only fails, and a plain write then gives the true error.

## A file that is reopened for each record

Row 34 has each close put the whole new version at `DIR/FILE` before it returns, and a program that has the old one open goes on reading that. So every close needs another inode with all the bytes.

| way to avoid writing them | why not |
| --- | --- |
| append in place | A record also changes the header. A crash between the two leaves no whole version at the path, and readers see it change |
| patch the image that is about to expire, with the last two closes' changes | A program may still have it open, and on another node nothing can tell |
| make the file only when the job ends, or now and then | The path would lag behind a close that has succeeded |
| **share blocks with the last image** | built, for XFS and Btrfs |

Without shared blocks no design avoids that copy. With them, three records of 1 MiB on a file of 48 MiB took 9 MiB on XFS, where copies take 150. Btrfs was not tried.
`copy_file_range` was left out: where it cannot share it copies, and the bytes must pass through a checksum here anyway. NFS 4.2 can share blocks too, but a further descriptor there may take another's error, and nothing here could test that.
Only windows without gaps are shared, since no checksum covers a gap.

**Reading stays quadratic, in `segments` too.** A close must not commit inherited bytes that have rotted, so it reads them all, past the page cache.

## The commands

They already shared one way to read (`cli/shared/scan.rs`), with up to eight threads. The study's 7.7 for `verify` was of 5ba9d2ef.

| 2 GB in memory | old | new | `dd` | ratio | target |
| --- | ---: | ---: | ---: | ---: | ---: |
| `verify`: a task for each segment, where one thread had made all checksums | 293 (334) | 198 (202) | 224 | 0.9 | 1 |
| `export`: through mappings | 1,219 (1,220) | 1,117 (1,157) | 1,022 | 1.09 | 1.1 |
| the mount | 2,905 (2,972) | 2,621 (2,705) | 224 | 12 | 3 |

**The mount misses.** On a loaded machine, where `dd` read a plain file in 376, the *reader's own* system time through the mount was 1,390. Of that, 22% was its copy, and most of the rest took, locked and freed pages of the page cache.
That alone is 3.7 times `dd`. The kernel also asks for only 128 KiB at a time, so each request's hops between threads count.

| option | |
| --- | --- |
| direct I/O for all opens | With `O_DIRECT`, reads of 4 MiB took 846 where cached ones took 1,877. But those of 128 KiB, as `cp` makes, took 3,362, and those of 4 KiB ran at 23 MB/s. The mount cannot know at an open which will come |
| push blocks into the page cache from several threads | Such a thread waits, beyond any signal, for a page that a pending read has locked. A mount that is killed then never ends. Not built |
| a longer read-ahead | Only root can set it, and it leaves the cost of the pages. Not tried |

## A layer under the wrong MPI

The layer brings its own MPI's library with it, so both are loaded. Programs aborted on an invalid argument or communicator, or with SIGSEGV. `MPI_Init` now asks which one its caller is linked to, and ends the job if only one of that and the layer is Open MPI's.
Libraries that share MPICH's interface still pass.
