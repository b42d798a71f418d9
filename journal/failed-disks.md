# Disks that fail while `stat` still answers

## The problem

A review gave one server of ten a disk on which every read, write and sync failed. Five small saves succeeded, and
`degraded_bytes` stayed 0. After the loss of one more server the newest checkpoint could not be read. A confirmation only called
`stat`, which the kernel answers from its cache. The server also went on counting as a holder of the catalog, from memory.

The simulator could not find this. Its disks failed writes and syncs, but never reads, and its check of durability copied
every disk as if it worked.

## What a confirmation asks of the disk

Each operation was timed 300 times on one 4 KiB block of a virtual disk, on a busy machine.

| option | median | 99th percentile | |
| --- | --- | --- | --- |
| `stat` | 0.001 ms | 0.007 ms | the bug |
| write, sync and read back a probe file | 0.16 ms | 4.9 ms | a sync in every save, also on servers that only hold inherited parts |
| a direct read of a probe file | 0.04 ms | 0.11 ms | passes a disk on which only the objects fail |
| a direct read of every part's trailer | that for each part | | a small save would pay for all that it inherits. Only reasoned about |
| **a direct read of one part's trailer** | one or two such reads | | chosen |

The part is the one that has gone longest without a look. A trailer has a checksum and names its object, so wrong bytes fail too.
After an error in any object, no earlier look counts, and each part is read before it is confirmed again (`core/disk_health.rs`).
Without direct I/O, the file's pages are dropped from the cache before a read.

A change of the catalog is likewise read back before the server counts as holding it.

These are the medians of 150 saves that each change 0.1% of 64 MB, on ten servers, in debug builds. Each pair ran at the same time,
on a machine that was busy with other work. The difference is within the noise, and at most a few milliseconds.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| before | 45.8 ms | 44.0 ms | 44.1 ms |
| after | 47.2 ms | 41.4 ms | 47.8 ms |

On a spinning disk each read is a seek. That was not measured.

**A wrong guess.** We took a good trailer to show that the disk gives back what it stores. [The review](review-6.md) rotted every stripe of one
server and spared the trailers, and lost a checkpoint as before. So a look now also reads one block of one stripe, another each time. The
times above are from before that second read.

## Telling a failed disk from a bad object

After an error, the thread that met it probes the disk: it writes a new value, syncs, and reads it back. If that fails, the disk is
blamed and the object is not. This matters when more disks fail than parity covers and then come back, as behind one controller:
nothing has been marked as damaged, and reads meanwhile give `SHEAF_UNAVAILABLE`, not `SHEAF_CORRUPT`.

A server that takes no writes also probes every 2 s, and looks at one object. One that is taking writes does not, because
a sync would flush the drive's cache in the middle of a save. A probe that finds no space or no descriptor is no failure, and one
that hangs is a [stall](hung-disks.md).

## While it has failed, and afterwards

The server refuses writes, confirmations, deletions and every question about its copy of the catalog. It still serves reads that
match their checksums, which is all of them on a disk that was remounted read-only. It is not *down*, so repair does not wait for it.

Two options were only reasoned about:

- **Exit.** That is less code. But a read-only disk could no longer be read, repair would wait for `repair_after`, and nothing
  restarts a process when its disk comes back.
- **Hand over maintenance.** Maintenance keeps nothing on its server's disk, so it stays where it is.

One probe that passes ends the failure, since each later answer has its own evidence. The server then trusts the disk no more
than after a restart. Objects that were open are dropped, the copy of the catalog is read again, each part is looked at before it
is confirmed, and the scrub starts afresh.

## What checks it

The simulator's `Failed` disk gives errors or wrong bytes while `stat` answers. A disk that had failed before a confirmation is empty in
the copy on which durability is checked. With the bug put back (`TrustsStat`), 3 of the first 325 seeds failed.

Reading the code for this found a leak too: an object whose removal had failed was forgotten, although its file was still there.

## A rotten stamp

A server whose stamp has rotted in both copies does not start. The stamp was mended only at a start and by the daily scrub, so such a server went on confirming, and counted as whole.
Two of them and a power cut lost a checkpoint. The simulator had excused that as a loss of each.

| option | why not, or why |
| --- | --- |
| start without a readable stamp | Another cluster's folder would be taken for one's own, and reclaimed |
| accept a stamp of which each byte is right in one copy | It covers flipped bits, and no lost sector |
| **read it in every confirmation and probe, and confirm nothing until it is mended** | chosen (`server/stamp.rs`). It costs one small read, beside the two samples |

The simulator's excuse is gone, and `inherited-rot` rots whole stamps. A server that stops within 2 s of the rot, before any confirmation, is still one of the losses that parity covers.

## What is left

- A look is a sample, so a commit now also [reads every part](bugs/spoilt-writes-were-confirmed.md). Sectors that go bad after that are found by a read or by
  the scrub, and until then they are the one loss that a checkpoint survives.
- A file system with a cache of its own, such as ZFS without direct I/O, may answer the read. Only the probe's sync then reaches the disk.
- Dropping pages in place of direct I/O has not been tried on a device that fails.
