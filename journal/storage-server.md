# The storage server

The goal: ten servers on one disk reach 90% of fio's direct rate, syncs included, and seal a small object
in a few milliseconds, without ever calling something durable that is not.

Every figure is from one 32-core virtual machine with one disk, **while several compilers ran on it** (load
average 4 to 60), so differences under about 15% mean nothing. Its ext4 has no journal: syncs will cost more
on one that has. The raw figures are in [results/storage-server.txt](results/storage-server.txt).

## Where it stands

`cargo run --release --example disk_rate -- DIR OBJECTS STRIPES` drives ten servers over loopback, 8 requests
deep each. fio ran just before, with ten jobs of 240 MiB, 1 MiB direct requests, 8 deep, and a final fsync.
In MB/s, every run:

| objects x stripes a server | write and seal | fio | fio, huge pages | read | fio | fio, huge pages |
| --- | --- | --- | --- | --- | --- | --- |
| 80 x 3 | 1924, 2089, 2153 | 1593 | 1954, 2153 | 2513, 2541, 2077 | 1487 | 2247, 2012 |
| 8 x 30 | 2272, 2479, 2503 | 1683 | 2359, 2200 | 2895, 2986, 3179 | 2225 | 2643, 2348 |
| 130 x 2 | 2112, 2756, 2654 | 1803 | 2102, 2370 | 2721, 3209, 3071 | 1886 | 2200, 2514 |

So the servers are level with the disk; beating plain fio only shows that fio has the handicap described
next. The worst run seen with this design, in an earlier series, was 1195 beside fio's 1500. Sealing 1,300
objects takes 50 to 130 ms, sealing one small one 0.6 to 1.3 ms (median), and a witness 0.3 to 0.5 ms.
Deleting 2.5 GB takes 0.4 to 0.8 s, which this mount spends on discards.

## The bottleneck was the pages, not the file system

The first version reached about 77% of fio. I expected ext4's inode lock, or the many small files. But the
disk was busy all the time, and its counters showed 0.56 MiB a request. A stripe in 4 KiB pages is up to 256
pieces, the disk takes 254 in a request, and so almost every stripe became two requests. The buffers did ask
for huge pages, but a mapping of 1 MiB is too small to get one.

| stripe buffers | write and seal | read |
| --- | --- | --- |
| small pages | 1390-1577 | 1417-1625 |
| a huge page each, at twice the memory | 1628-2406 | 2220-3074 |
| **two to a huge page** | 1924-2153 | 2077-2541 |

The last row is the 80 x 3 row above, from a later run. Without transparent huge pages the first row applies.

## Growing a file

ext4 takes a file's lock exclusively for a direct write that extends it or fills a hole. Medians of three, in
MB/s, with 32 threads and the syncs included:

| | 340 files of 3 MiB | 34 of 30 MiB | one of 1,020 MiB |
| --- | --- | --- | --- |
| **just write** | 1943 | 2067 | 1437 |
| ftruncate first | 2013 | 1831 | 1417 |
| fallocate each stripe | 1831 | 1914 | 1640 |
| fallocate it all, if the size were known | 1798 | 1785 | 1820 |
| through the page cache | 1280 | 1034 | 500 |

The lock matters only when a whole disk writes to one file, which Sheaf's saves do not. So the server just
writes, and a file is never longer than its last stripe and its trailer.

## Choices made by reasoning, not measured against their rivals

- **No file stays open.** Each call opens its file by name. Descriptors are then bounded by the 32 calls in
  progress, and a file that was removed is noticed. A reopened file can miss a writeback error, so there is
  no writeback: short stripes are padded and written directly too.
- **Running checksums.** The plan was a CRC for each block, combined into the stripe's. Storing the CRC *up
  to* each block's end needs no combining: the last is the stripe's, and a block is checked by carrying on
  from the one before. The price is that a change in place rewrites its whole stripe, as the cost model says.
- **A trailer, not a second file.** One sync an object, and the checksums cannot be parted from their bytes.
  It also records which life of the server took the writes, and how many bytes, so an object that was begun
  again after a restart cannot pass for the whole.
- **Fences are not on the disk**, although the first design had them there. A server with an old or empty disk
  would have to ask the catalog anyway, so every server does, and asks again once a second while writes flow.
- **A server whose folder is removed or swapped exits.** It could only refuse everything from then on, and
  would look alive to whatever should start its replacement.

## Memory, and the model

512 links each sending 8 stripes at once, and then asking for them all back, took the process to a peak of
169 MB with its clients inside it. The buffer budgets add up to 256 MiB.

A timer fires up to 2 ms late, which would make a request of 0.25 ms cost several times that. So the model
keeps a busy-until time, and lets a request leave up to 2 ms early. Measured against the contract's table:
1.779 s for 1.778 (whole stripes), 1.065 for 1.066 (4 KiB), and 1.008 for 1.000 (empty, one at a time).

## What the tests can catch

Power is cut at every disk operation of three saves and a delete, under 24 seeds: 0 of 2,136 crashes broke a
promise. Without the data sync 1,325 of 1,992 did, and without the folder sync 248 of 2,064. Eight more bugs
were put in by hand, such as no folder sync at a start and a lease counted from the answer, and each failed
a test.

## Any amount, in bounded memory

The checksums of open objects stay in memory until they are sealed, in a budget that was 96 MiB. A test with
objects of 64 stripes was refused at the 5,783rd, which is 361 GiB with real stripes. Every sealed object also
kept about 300 bytes for good.

- **Open objects are sealed early**, those written longest ago first, once they take 48 MiB: about 180 GiB of
  writes. A writer that is still at work on one is refused, and sends the rest elsewhere. The test now writes
  512,000 stripes in one save. Spilling checksums to a second file was the other option. It was not built: it
  needs a new format, and would still keep something in memory for each object.
- **Sealed objects are evicted** once 131,072 have been added, and looked up on the disk as after a restart.
  Listings go by pages. A server that started on a million (empty) files peaked at 66 MB. In the simulator the
  limit is 8 to 128 objects, so its seeds run with eviction.

## A sync that was in effect retried

If the folder's sync failed and the process died before it had removed the files, the next life synced the folder
successfully, and vouched for names that were not durable. That life cannot know. So it now refuses to *seal* any
part that an earlier life wrote, and the coordinator rebuilds those. It still *confirms* them, since a part is
confirmed only after a seal has succeeded. The price is a needless rebuild if a server restarts between a seal and
its repetition. For the same reason, a folder without objects is stamped anew at each start.

## Known limits

- Damaged objects, and those that were dropped, stay in memory until they are deleted.
- Once a server has evicted objects, each page of a listing reads its whole folder. An evicted object whose file
  vanishes is noticed when it is next read or confirmed, and not by the patrol.
- The stamp is there twice. If both copies rot between two starts, the folder is refused.
- The zeros that pad a short stripe to 4 KiB are not checked. Nobody is ever given them.
- The way round a file system without direct I/O was run once by hand, on ramfs. The tests reach it only on
  kernels before 6.6, whose tmpfs refuses direct I/O.
