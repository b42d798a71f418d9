# Lustre: syncs that do nothing, and errors taken for answers

## The problem

On Lustre 2.17.0 over ZFS, in an emulated machine, 3f5e5dc8 lost data in two ways, and overrode its user in a third.

1. A power cut took back a save that had succeeded. Since 2.16 (LU-11404), `fsync` of a directory sends nothing, and only a file's first `fsync` reaches its metadata server.
2. A save succeeded with wrong bytes. `fstatfs` fails at once while no metadata server is connected. That was taken for "not Lustre", which turned the read-back off.
   A storage server then lost writes that it had yet to commit, and `fsync` returned 0.
3. `flat` asked for wide stripes whatever its directory said, which dropped mirrors, and put a whole file in the pool of its first component.

## Making names durable

| option | result |
| --- | --- |
| `syncfs` | Read only: the 2.17 client has no `sync_fs` |
| sync a file that exists | Read only: the client sends one such request for each file, and the server skips it unless that file has changed |
| take a bit from the directory's mode, which the server commits at once | Read only. It needs no inode. But only the owner may, it races with the user's `chmod`, and with `sync_permission=0` it silently does nothing |
| create and sync a named file | Survived 2 of 2 cuts with one metadata server. But its name picks the server, a crash leaves it behind, and it would stop a rival's `rmdir` |
| **create and sync a volatile file on each of the directory's servers** | Chosen. It has no entry, its name says which server makes it, and without a layout it waits for no storage target |

`LL_IOC_LMV_GETSTRIPE` lists a striped directory's servers, and `LL_IOC_GET_MDTIDX` gives a plain one's. Where a layer in between reports Lustre's type and
refuses both, a named file is made and unlinked. That has run only under a preloaded library.

Every sync of a directory on which a promise rests goes through `make_names_durable`: a folder's, an ordinary path's, an export's, a server's and the catalog's.

The file needs an inode. A change therefore draws on the reserve, and a reader goes without the sync, as on a read-only mount.
A denial is excused only if `faccessat` agrees with it, since a server also denies a user whom it has failed to look up.

## On Lustre 2.17.0

One emulated machine had two metadata targets and two storage targets on ZFS 2.3.4, and the client. ZFS committed by its clock every 120 s, and a reset of the machine was the power cut.
The scripts are in `testing/file_systems/`. Each cut was made once, on builds from different stages of the work. Directories were on one server, striped over both, or dealt to them in turn.

| a power cut just after | 3f5e5dc8, one server | now |
| --- | --- | --- |
| a save in `segments` | lost | held: one server, striped, in turn (twice) |
| a save in `flat` | lost | held: striped (twice), in turn |
| a close under `SHEAF_PATHS` | lost | held: striped (twice), in turn |
| an export | lost | held: striped |
| going back | held, probably since it syncs a new file later | held: striped and in turn, in each format |

| other faults | 3f5e5dc8 | now |
| --- | --- | --- |
| storage targets lose a save's writes, while a preloaded library fails `fstatfs`: `segments` | `SHEAF_OK`, and then `SHEAF_CORRUPT` | saved whole |
| the same in `flat` | saved whole | saved whole |
| they lose an export's writes | `EIO` | `EIO` |
| the metadata target loses the commit's rename, in each format | `SHEAF_OK`, and a restart gets the checkpoint before | `SHEAF_UNAVAILABLE`, and the same restart |
| the quota of files is used up | joins get `SHEAF_NO_SPACE`; `export` and `rm` work | the same |

The cost, in metadata requests for a save of 1 MiB on two nodes with its tidying, and of those the syncs. An emulated machine says nothing about time.

| | 3f5e5dc8 | now |
| --- | ---: | ---: |
| `segments`, a job's first save | 276, 5 | 319, 11 |
| its fourth | 119, 5 | 141, 9 |
| `flat`, first | 324, 5 | 374, 12 |
| its fourth | 179, 5 | 201, 10 |

## No error is an answer

The type is remembered for each device, so a job that has asked once is not affected by a restart. If it must be asked and that fails, the call fails.
A search for errors that become a `bool` or an `Option` found these twins.

| what failed | was taken for | now |
| --- | --- | --- |
| `fstatfs`, before a description's read-back or a layout | not Lustre | an error |
| `statfs` under `SHEAF_PATHS` | an incoherent file system, so the file went unprotected | asked again, and then an error |
| `fstatfs`, before an exchange of names | no exchange, so a plain rename could destroy a person's file | an error |
| `fstatfs`, before the care that ceph-fuse and ext4 without a journal need | another type | that care is taken |
| reading an access control list | no list, so a flat save let in whom it kept out | an error |
| `stat` of a directory above the folder | another file system, so it was not synced | an error |
| `stat`, before an export onto a flat file | another directory | an error |
| reading `uid_map` | the overflow user is a real one | it may be anybody |
| the first look at a folder, its listing, or resolving `SHEAF_FROM` | still mounted | looked at again, or not believed |

Only the first and the list have a script of their own. Two were left: a flush that only speeds CephFS up, and `inotify`, without which every flat save would be copied.

## Three more losses, found on the way

- **A length can be lost as a write can.** The read-back checked only bytes, so a flat image that ends in a hole could be committed too short.
  The simulator's Lustre found it in 18 of its first 1,398 seeds. The last byte is now read too.
- **`export` read nothing back**, nor did the list of arrays beside a flat file, or the copy of a file under `SHEAF_PATHS`.
- **An eviction undoes a rename.** The sync that is in progress fails, the next succeeds, and the save was reported. With `SHEAF_KEEP=1` it then expired the only checkpoint.
  A save now looks after the sync whether its prepared directory is back, and is then settled as an aborted one. Renaming again was rejected, since its turn may have been undone too.
  The rename to a flat file is made again, and a removal fails. An export does not repeat a failed sync, and does not look.

## Layouts

An image is made in Sheaf's own directory, which inherits nothing that is chosen after the first save. So the layout of the flat file's directory is read from `lustre.lov`.

- Giving that to the image kept 13 of 14 layouts. A component that names no pool did not come out as in a plain file. Giving it to the image's directory kept all 14.
- I expected Lustre to mark the default that it makes up. It gives `ENODATA`, and a default that was set on the root looks just like a directory's own.
  So a layout counts as chosen unless it is plain and equals that of the top directory. Otherwise a site's `-c 1` would put terabytes on one target.

Writers divide an image at the stripes that it really has, up to 16 MiB, which are read from the same attribute. That has only a unit test, and has not run on Lustre.

## Why direct writes are still read back

This is from the source of 2.18.0, and was not tried.

- Only a cached write carries `OBD_BRW_ASYNC` (`osc_cache.c`). For any other the target commits before it replies (`ofd_io.c`, `mdt_io.c`). So a write that was really direct cannot be lost.
- But `llite/rw26.c` may fall back to the cache without saying so. The unaligned end of a file and Sheaf's small files go through the cache anyway.
- On ZFS, `osd_txg_sync_delay_us` makes the target reply without waiting for its commit.

So an open with `O_DIRECT` does not show that the check is needless, and it stays.

## The simulator

Its folder runs `make_names_durable` and `ReadBack` themselves. In the scenario `lustre` a directory's sync does nothing, names are spread over up to three servers, asking for the type
fails, and writes are lost in silence. Two more of the first seeds failed because the new faults went on into the last checks, where all others have healed. With that and the length mended,
2,000 seeds held. `TrustsDirSync`, `OneMetadataServer` and `GuessedType` put the bugs back. It does not undo renames under a running job.

## Again for 0.3

The stored format and the way that a folder is written had changed, so a tester who wrote none of it repeated the faults on the release build of 5317677e.
Nothing that had succeeded was lost, and nothing that had failed became visible. [One needless failure](#the-jobs-record-is-not-synced) was found.

Lustre 2.17.0 and ZFS 2.3.4 ran on Debian's Linux 6.1, in three machines that QEMU emulated. One had two metadata targets and two storage targets, and two were clients.
ZFS committed by its clock every 120 s, and `hybrid_io` was 0, so writes went through the clients' caches. A power cut killed all three emulators at once. The targets then recovered by themselves.

The library saved from four ranks on both clients, and MPICH 4.0 from two, with eight collective writes and an independent one. A file had 6 MiB. With 48 MiB, which the library saved
in its evictions at a chosen call, two cuts and two crashes, both clients wrote. Each store had three checkpoints before the fault, of which the first was pinned. After it, three ranks restarted and compared every byte.
The pinned checkpoint was read, a flat file or a path was also read without Sheaf, two more saves were made, and `sheaf verify` ran. Faults at a chosen call used `trap.c` of the regression scripts.

### Power cuts

Each was made once. A cut after a success came as soon as the first rank had reported it.

| the cut came | directories | result |
| --- | --- | --- |
| **control:** after a write and a new file that nobody synced, and a rename whose directory was synced | plain | all three were lost |
| **control:** after a save in `segments`, with `fsync` made to do nothing | one server | lost: the restart got the checkpoint before |
| after a save in `segments` | one server; striped | held |
| after a save in `flat` | one server, in both sizes; striped; in turn | held |
| after a stored file's close, in `segments` and in `flat` | in turn; striped | held |
| after a close under `SHEAF_PATHS` | one server; striped | held |
| after `sheaf_pin`, going back in `flat`, and an export | striped | held. Of the export, only its file was checked |
| before the sync of a segment | in turn | the checkpoint before, whole |
| between the commit's rename and its sync, in each format | striped | the checkpoint before, whole |
| at a random time, while five jobs saved without a pause, one in each way | striped; in turn | nine restarts got their last success, and one the save that was under way |

### Evictions

| fault | result |
| --- | --- |
| all targets evict rank 0's client at a write or a sync of data, at the sync of the description, or after a rename: 4 times in `segments`, 5 in `flat`, 5 in stored files | all 14 succeeded, and were whole |
| the same under `SHEAF_PATHS`, after a write or the rename: 3 times | one close succeeded and was whole. Two failed, and left the previous file |
| the server loses power before a sync of data, and evicts both clients as it returns: each format | saved whole |
| the same after the commit's rename, which is then gone: each format, a stored flat file, and a path | `SHEAF_UNAVAILABLE` or `MPI_ERR_IO`, and the restart gets the version before |
| 16 evictions of either client in 200 s, while five jobs save and keep every checkpoint | the stores held exactly the saves that had succeeded: 33 of 33 in `segments`, 19 of 19 in `flat`, and through MPI-IO 12 of 12 and 8 of 9. Under `SHEAF_PATHS` only 3 of 27 succeeded |

### The job's record is not synced

Under `SHEAF_PATHS`, a job's record of an open file is written and renamed with no sync, since it means nothing once the job is dead. But an eviction drops cached writes under a living job.
A record of 85 bytes then had none. That close failed, and so did each later open by that job, with "the job's record of the file is damaged". The previous file stayed whole, and the next job saved.

On Lustre the record is [now synced and read back](bugs/eviction-lost-the-jobs-record.md) before its rename.

### Metadata requests

These are all the requests in the clients' `mdc.*.stats`, and of those the syncs, from the start of a save of 1 MiB until 3 s after it. Each was counted once.
They include up to seven pings and the writing of the folder's history, so the earlier counts may not have covered just the same.

| | before | two nodes on one client | on two clients |
| --- | ---: | ---: | ---: |
| `segments`, a job's first save | 319, 11 | 363, 13 | 369, 14 |
| its fourth | 141, 9 | 157, 10 | 161, 10 |
| `flat`, first | 374, 12 | 441, 15 | 428, 14 |
| its fourth | 201, 10 | 247, 11 | 281, 14 |

### What went wrong, and what this cannot show

- Jobs sometimes hung in MPICH's own `MPI_Finalize`, after their last close. Over UCX's TCP on those busy clients, a program without Sheaf did so in 13 of 51 runs. The test's ranks now end 20 s into that call.
- Mounting the first of two metadata targets with `abort_recov` waited for the second, whose mount waited for the first. So the clients were kept away until `lctl abort_recovery` had run.
  The first way of doing so also parted them from each other, which ended two MPI jobs with the previous version whole. Those two cases were repeated with only the server out of reach.
- On ZFS any sync commits its whole target, so one sync can hide the lack of another. The emulated disks lost nothing that they had been sent.
- Neither ldiskfs, Open MPI, direct writes, quotas nor layouts were tried this time. No log showed a read-back that caught a silent loss, so only the regression scripts' mocks show that it works in this build.

## etcd 3.7

It lacks `--experimental-peer-skip-client-san-verification`, and 3.6 has both names. By their sources, 3.4.23, 3.5.0, 3.6.0 and 3.7.5 have every other flag that Sheaf passes.
3.4.23 and 3.5.30 were run. No later build was to be had, so a script stands in for 3.7's flags.
