# A full disk

## The problem

In a `sheaf up` cluster every role is on one file system. Servers wrote until the kernel refused. The catalog's
next commit then failed, the catalog exited, and the save waited for an outcome that nobody could record.
The tests had only `fault.full`, which fills a server's disk and never the catalog's.

The tests in `testing/e2e/full_disk.rs` put a whole cluster on a small tmpfs. Before the change, saves
took the free space to 0 bytes, with either catalog. With the disk filled by another program, the embedded
catalog exited, and jobs could not even join to read.

There are two cases, and neither remedy covers the other.

## Checkpoints fill the disk

A server now refuses a stripe that would eat into a reserve (`server/space.rs`). It asks the file system before
each write, and refuses before it touches the disk, so the object stays open and its trailer still fits.

| option for servers that share a file system | why not, or why |
| --- | --- |
| check the free space, and write | each server has up to 32 writes in progress, so ten can overshoot by 320 MiB |
| a reserve that covers that | more than the whole of a small file system |
| a lock that the servers share | a paused server would stop the others |
| allocate, check, and give back if too low | the free space still dips to zero for a moment, which is enough to end etcd |
| **one write at a time near the reserve** | overshoot is one stripe a server, which the reserve includes. It slows only the last 32 MiB a server |

Only the last was built; the others were ruled out on paper. A server learns how many share its file system from
the folders in the cluster file. The reserve is 1/64 of the file system, so that it is no burden on a small one.
Beside etcd it is 1/8, since each member's log grows by 64 MB at a time, and to about 450 MB. They stop at
256 MiB and 1.25 GiB. So three members on a file system under 10 GiB may still outgrow it, once they have logged hundreds of megabytes.

## Something else fills the disk

Even `sheaf rm` has to write to the catalog before anything is freed. The embedded catalog now allocates its
space ahead (`catalog/embedded/file.rs`).

| option | why not, or why |
| --- | --- |
| reopen the database after an error | it stays up, but still cannot record an outcome or a removal |
| a spare file that is deleted in need | whatever filled the disk may take the freed space first |
| **allocate inside the file, and never shrink it** | nobody else can take that space. redb doubles its file, so twice the size is allocated |

Past that, a write waits for space and logs why. Calls then wait too, as they do for any catalog that cannot
decide. A failed sync still ends the process.

etcd is not protected against another program. It allocates its log ahead, but not its database or snapshots.

## The servers' copies of the catalog

A removal must be in a quorum's copies before anything is freed, and so must every change before it. A job that is refused and
then exits leaves a record of about 130 bytes. The copies had 64 KiB to spare, and 1,000 such jobs stopped `sheaf rm`.

| option | why not, or why |
| --- | --- |
| leave some records out of the copy | built, and taken out again: two ranks got different statuses after a recovery ([finding 8](review-4.md#checked-again)) |
| refuse joins when the room runs low | it has no limit, but stops restarts, which matter more than a removal |
| delete first, and copy the removal afterwards | a recovery could then bring back a file without its bytes |
| a fixed reserve of 4 MiB | built. An empty cluster of ten then took 40 MiB, and four tests of space failed |
| a reserve in proportion to the copy | the copy is small until the jobs crash |
| **set aside 1/64 of what the server stores, up to 8 MiB** | the more there is to remove, the more room. The limit moves to about 30,000 jobs; the embedded catalog has one too |

## A folder's reserve that was only names

A folder keeps a quarter of its 64 reserve files from new jobs, for `sheaf rm`. That was a count of names. In a full folder a refill's
first error dropped its other writes, after they had made their files and before they could remove them. After 100 jobs the last 16 names
had between none and two whole files, and `sheaf rm` failed in about one run of three on a busy machine.

| option | why not, or why |
| --- | --- |
| write under a private name, and rename | more calls in every folder, and a power cut can still leave an unsynced file empty |
| only let each write clear up | done, but a job may be killed in a refill, and others count a file that is still being written |
| **count only files of full length, and remove the rest** | up to 64 `stat`s for each release, and none in a folder that has room |

The same quarter leaked in two more ways. Jobs that started at once each saw a file to spare, and took different ones: all now spare the same 16.
And a job of several ranks whose run had been refused still took a file in order to leave its address.

## What a dead job was saving

A job that is killed leaves its attempt open for a lease of 30 s, and nothing of an open attempt is reclaimed. Its restart came sooner, found the
disks full, and was refused after 12 s.

| option | why not, or why |
| --- | --- |
| end an attempt when its job's name is used again | two live runs may have one name |
| end it when its root refuses connections | only reasoned about. It would help only where the node is still up, and a wrong guess fails a live job |
| refuse only after 30 s | every save on full disks would wait so long, and one whose tasks are long would be refused all the same |
| **wait until each other open attempt has renewed its lease or has ended** | `coordinator/reclaim/silent.rs`. A live one costs 4 s at most |

The first round of reclaiming never waits. It once did if it had found no garbage, and in seed 4382 of `drafts` a save then waited 34 s for room that it could do without.
The restart's save now succeeds, after 31 s. The wait is 34 s at most, so a dead job with a longer `SHEAF_SILENCE` can still get it refused.

## Wrong guesses

- That a reserve of 2 GiB is nothing on a large disk. On a busy development machine it refused saves of a few
  megabytes. It is now sized by what it is for.
- That allocating once was enough. redb truncates its file when half is free, which releases the space.
- That `sheaf up` needs no space to restart a process. It truncated the pid file, a log took the page, and the
  start failed. The pid file is now overwritten in place.
