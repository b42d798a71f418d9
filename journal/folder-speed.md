# The speed of a folder, and what real file systems showed

The folder had run only on a local disk, untuned. The targets, with 16 ranks on four nodes and everything synced: on CephFS,
`segments` at 80% of a file for each client, and `flat` as fast as the better of ROMIO and OMPIO, or 1.5 times that with holes; on a
local disk, both at 1.5 times the better peer; restarts from a cold cache no slower than the peers'.

**Tried:** ext4, CephFS 16.2 through ceph-fuse, and Gluster (tests only), each on one machine. **Not tried:** Lustre, GPFS, NFS,
XFS, and Ceph's kernel client.

## Results

MB/s, the median of three jobs' first saves, with every byte checked. [The raw figures](results/folder-speed.txt) have the worse runs,
the sizes and the peers' settings. `bench/scripts/compare_folder.py` takes them.

| CephFS | a file each | `segments` | `flat` | better peer | restart: `segments` | `flat` | better peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cirrus | 1,202 | 1,576 | 180 | 122 | 1,600 | 1,078 | 1,183 |
| shuffled | 1,179 | 1,486 | 160 | 123 | 1,606 | 752 | 851 |
| records | 1,380 | 1,577 | 142 | 101 | 1,560 | 778 | 690 |
| skewed | 1,269 | 1,171 | 147 | 114 | 1,340 | 680 | 944 |
| holes | 1,255 | 1,453 | 82 | 22 at best | 1,722 | 417 | 286, once |
| mixed | 1,230 | 990 | 81 | under 20 | 1,446 | 420 | |

| local disk | fio | `segments` | `flat` | better peer | restart: `segments` | `flat` | better peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cirrus | 4,194 | 2,851 | 2,398 | 1,760 | 3,635 | 3,162 | 3,176 |
| shuffled | 3,335 | 3,170 | 2,690 | 1,674 | 3,679 | 2,900 | 3,111 |
| records | 3,304 | 2,974 | 2,691 | 1,603 | 3,796 | 2,862 | 3,112 |
| skewed | 3,579 | 2,555 | 2,638 | 1,642 | 2,710 | 2,730 | 3,005 |
| holes | | 2,606 | 434 | 724 | 3,308 | 1,322 | 1,887 |
| mixed | | 1,917 | 453 | 554 | 2,067 | 1,371 | 1,243 |

A node's memory peaked at 222 MB, of a limit of 400. **These targets are missed:**

- `flat` on a local disk with holes is 0.6 and 0.8 times ROMIO, and on cirrus 1.36 times.
- `flat` restarts at 0.7 to 1.1 times the better peer, and mostly a little below it. So does `segments` on local skewed, at 0.9.

Read the CephFS figures for `flat` with care. The host was busy, which hurts the spinning peers most. In a quiet trial `flat` made
140 to 173 and the peers 119 to 148: all are at the file system's limit, so "as fast" is what is shown. With holes the peers were far
below the 113 that ROMIO had made in an earlier measurement, in every setting tried, and the cause was not found. `flat` is not 1.5
times 113, and cannot be while the dense limit is 165 and 40% of what it writes is gaps. `segments` on mixed has two runs, at 80%.

**A partial save** of 2% costs 14 to 21% of a full one in `segments` on the local disk, and 80 to 160 ms on CephFS, which is mostly the
catalog. In `flat` it costs 1.0 to 1.25 times a full save, since the whole file is written again.

## What was changed, and what was not

| option | figures | |
| --- | --- | --- |
| six tasks at once in a folder, not two | CephFS `segments`: 921-1,134 with two, 1,167-1,320 with four, 1,362-1,478 with six | kept. A task ends with its own sync, and the others fill that time. Servers keep their depth |
| one request for pieces that are close, with zeros in the gaps; likewise reads | CephFS `flat` with holes: from over 25 s for 512 MiB and its restart, to 6.5 s | kept |
| filling gaps of up to 64 KiB on the local disk too | 1,139 with no early writeback, against 274-522 | no. It would meet the target, as ROMIO does by filling every hole, but holes must stay holes |
| direct I/O | local `flat`: 2,290-2,976 against 1,024-1,768. CephFS `segments`: 297 against 1,100 | only on ext4 and XFS, as before. Lustre and GPFS stay buffered, which is the safe guess |
| early writeback | local buffered `flat`: 1,216-2,149 against 1,024-1,768. With holes, no clear gain. On CephFS two trials disagreed, and FUSE has no dirty pages to write | kept, for file systems that are written through the page cache |
| `fallocate` before each direct write | 2,076-2,854 against 2,290-2,976 | no |
| fewer, larger files | CephFS: 952-1,232 with one a node, 1,222-1,459 with sixteen | no. A full-size save makes about 16,000 files, or 270 a second over a minute |
| no racing of late tasks | 136 against 140 | no |
| `fadvise`, or direct reads, for windows with holes | 1,033-1,420 against 1,316 | no |
| dividing `flat` at the image's `st_blksize` | not measured: large cells already ended on 8 MiB | kept, for small cells and partial saves |
| the catalog's appends | a save of 1 MiB takes 10 ms locally and 100 ms on CephFS | left. It is the likely reason that small `flat` restarts trail ROMIO's there |

A gap is filled only if it has no whole block, which is `st_blksize` but at most 64 KiB. That is safe because the image is new, and a
window has every byte that belongs between its ends. The simulated folder fills gaps by the same rule, so it would notice if that stopped being true.
Its check of flat files allows a write to a hole only if that is zeros and covers no whole block.

**Why one shared file is slow on ceph-fuse.** Once two clients have it open for writing, each write waits for the OSD, and the kernel
sends one request of 128 KiB at a time. More tasks and direct I/O changed little. One client alone keeps its cache, and writes 484 MB/s. So a
single aggregator would be three times as fast here, and slower from about a dozen nodes on. It was not built.

**Lustre.** The image is created with `O_LOV_DELAY_CREATE`, and `LL_IOC_LOV_SETSTRIPE` asks for all targets and stripes of 4 MiB. A refusal
is ignored. The constants are from `lustre_user.h`. **This code has never run.**

## Two bugs that only a real file system showed

- **ceph-fuse loses names.** A client that renames a file over a hard link takes the replaced file's other name to be gone, in lookups and in
  listings, until that directory changes. Every flat checkpoint is replaced that way. So reading the previous checkpoint gave `SHEAF_CORRUPT`, and its
  space was not freed. Touching the directory cured it only if another client had looked there. Creating and removing a file, and then
  listing, always did, and Sheaf does that [after such a rename](folder-file-system.md). `rm -r` on such a client can fail once for the same reason.
- **Gluster shows a new link as an empty file**, for a moment. The log took such an entry for damage. It is now waited for, like a missing one.

## Reading a window in one thread

That is done only on tmpfs. At first it was done wherever reads pass through the page cache, which includes a cold Lustre or NFS. There each half stripe
waited for the one before: in the simulator one rank's load of 12,288 stripes took 31 s. The same goes for the small windows in which a rank reads its strand. What a warm cache of such a file system loses by this was not measured.

## Reading half stripes on another grid

A strand that saves through the page cache stores half a stripe in each entry. A window then had more than the 8 runs that are read straight into it, and was
copied. In the simulator one rank's load of 6,144 such entries, in 2,200 segments, took 38 and 44 s (`stuck-target`, seeds 184 and 148).

The first guess was that the simulated folder claimed to be in memory. In that scenario it does not. By the code, the time went to two things. Indexes were read
one after another to look for runs, and again for the copy, since only three were kept. And a leader that shares its memory has 8 stripes for bytes in transit,
which held about three reads. Tiny stripes make both worse than they would be at full size.

A window may now also have 16 runs of at least half a stripe of a file. Once one is found, the other indexes are read side by side. The two changes were not
measured apart, nor on a real file system. Together they bring the two loads to 17 and 21 s, and each index is read once.

## Not solved

While several jobs took turns on one folder on CephFS, some small `flat` saves waited about 4 s in opening their image, just after it had been
linked and renamed. That looks like the wait for the metadata server's journal that `net/os/flush.rs` ends for the catalog. Syncing the attempt's
directory after staging may end it too, and has not been tried. The benchmark, with one job at a time, did not show it.
