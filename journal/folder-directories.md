# A checkpoint is a directory

## The problem

[The first folder](folder.md) kept Sheaf's catalog as a log of files, and deleted whatever the log did not name. It held through 3,500
injected errors and 108 kills. Then someone did to it what people do to folders. A purge of the log's entries made the next restart
delete all the data. `sheaf ls` wrote to the log, so a colleague who ran it locked the owner out, and a mirror on which it ran forked.
A copy without its empty directories could not be read. And every job in the folder took turns at the one log.

None of these was a slip in the code. We had built a database, and put it where nobody treats it as one.

## What is stored

`FILE.sheaf/N/` has a description and every file of checkpoint N. What it inherits is hard links, so the file system counts who needs a
file, and reclaiming is the removal of a directory. Nothing else records a checkpoint, so nothing can disagree with it.

- **A directory that is there is a checkpoint**, even an empty one. Otherwise a purge of the newest would bring back an older one in silence.
- **Each description lists all earlier numbers**, as series. So the newest alone tells `SHEAF_EXPIRED` from `SHEAF_NOT_COMMITTED`.
- **A checkpoint expires only under `keep` newer ones that have all their files.** A directory without a description never does.
- **Readers hold nothing.** A read whose checkpoint goes meanwhile gets `SHEAF_EXPIRED`. That is what lets looking change nothing.

## Who commits

Two jobs that save 11 and 12 over 10 must not both succeed, and either may pause for any time between two calls. These options were
weighed by reasoning. Only the last was built, and [the simulator](folder-faults.md) has checked it.

| option | |
| --- | --- |
| A small log for each file decides, and is made again from the directories | People remove directories by hand, so the log must yield to them. A stale lookup and a removal then look alike, and it takes a fresh listing to tell them apart. With that, the log has nothing left to do |
| Each aborts the rivals that it can see, and then checks its base | Two can abort each other, and both are told that the other has committed. It also gives no way to fence a removal |
| A lock file | A late `unlink` of a dead holder's lock removes the next holder's |
| A link decides, and anybody rolls the rename forward | One decision for saves and reads alike. But a save that died between the two appears later, perhaps over a going back, and a rename that is refused can no longer fail the call |
| **A turn, taken by renaming a directory onto one that is empty** | chosen |

The file system allows that rename for one caller at a time. The turn then holds a directory with the holder's own name, and all that the
holder does is a rename that needs a name of its own: of its prepared directory to commit, into its directory in the turn to remove a
checkpoint, out of it to replace a flat file. Whoever takes those names away has fenced the holder, dead or not. So anybody may end a turn
at any time. They wait 2 s first, but only out of politeness.

**Removals need the turn as much as commits do.** We first meant to let old checkpoints expire in the background. But a paused job that
is about to rename 8 away can wake after `sheaf rm` and a new checkpoint 8.

**One new assumption.** A client must be able to get a listing that is current (`FileSystem::refresh`). The log needed none, since winning
a number proved that there was no other. But no design can do without it once a user's `rm -r` counts as going back. Local file systems,
Lustre, GPFS and CephFS are coherent anyway, and NFS asks its server for `statx` with `AT_STATX_FORCE_SYNC`.

## One outcome

A call's outcome is the first record that is linked to its slot in the run's directory. A save is different, since its rename decides. So
its slot says where the save is, and whoever finds that *settles* it: aborts the directory, looks whether the checkpoint is there, and
links the result. The coordinator, a rank that has lost it, and a rival that wants the turn all run that one function.

The look is sound because a turn ends only after its result is recorded, and nothing can expire a checkpoint without the turn.

Three mistakes were found on paper.

- The result's slot was first named by the call. A rival could then abort a directory that the coordinator had already given up for another,
  record a conflict, and see the second directory commit. It is now named by the directory.
- We had not meant to sync these records, since a power cut takes everyone who would ask. But one node can die with the record in its cache,
  after others have been told. So the bytes are synced, and only the names are not.
- `find -type d -empty -delete` would have removed a holder's directory in the turn, and so ended the turn without an abort. It now holds a file.

## What counts as whole, and what a file remembers

Two guesses in the first design were wrong, and [a review](review-7.md) lost a good checkpoint to each.

**That a name is as good as a file.** A checkpoint counted as whole if a listing had all its names. With one file cut short, a save inherited
it, succeeded, and made the last good checkpoint expire. Only the last of these options was built:

| option | why, or why not |
| --- | --- |
| read what is inherited | finds rot too, but a 2% update would cost a full read |
| record each length by a `stat` at the commit | a call for each new file, and a length from a client's cache would be stored as the truth |
| record the bytes that each writer reports | they are in the manifest already, and are a lower bound even where a file has gaps |

A save now checks the length of each file that it inherits. So do expiry, the advice in an error, and `sheaf rm --after`. A short answer is checked by
opening the file, since it may come from a cache. A restart still only lists, because its reads find out. Rot that leaves a file's length alone is
inherited unseen, until a read or `sheaf verify`.

**That the newest description speaks for the file.** It does not once somebody copies a checkpoint in. A save now takes the largest `keep` in the descriptions, and
is flat if any is. With no description left, an image in a directory shows that the file is flat. An adopted file is always flat.

The repeated review broke that twice. A flat checkpoint that was copied in made the next save replace a `DIR/FILE` that was the user's own. So where a file has both
formats, `sheaf rm` and a job that has not asked for `flat` now touch that file only if it has the length of one of the images, and the same bytes at 16 places. Comparing inodes would
refuse every folder made by `cp -r`, and comparing all bytes would read terabytes. And if `keep` was raised by just the save whose description is lost,
nothing in the folder knows. We had only warned. Now nothing expires until a job sets `SHEAF_KEEP` or that directory is removed, though the disk may fill.
At first we compared the bytes for every flat file. That refused a file's own saves after its newest directory was removed, so it was narrowed to mixed formats.
That still lost files, and [another rule](flat-name.md) has replaced it.

## Checks that were too loose

A review found excuses in the simulator that were wider than the contract. Narrowing them showed four wrong answers.

| the check now | what it showed, and the fix |
| --- | --- |
| A purge may take any description | Found by reading: a commit whose description was lost before its outcome was recorded counted as failed, and stayed the newest. A save now links its record of success into the turn after it has checked its base, which costs one link. The names of objects would have been free, but a purge can take those too, and they do not give the report |
| A purge under a save excuses `SHEAF_UNAVAILABLE` for that attempt alone | |
| A draft's `SHEAF_CORRUPT` needs damage in its base or its own files | |
| A conflict needs a new newest checkpoint, or 2 s in the turn while another save of the file or a `sheaf rm` waited | Whoever recorded a failure first could call it a conflict. So the reason is now left before the abort. And `sheaf rm` ended a file's first save, which has no base. It now leaves that to a sweep, so a dead job's first save keeps its space for longer |
| A stray file in a checkpoint needs a writer that was dead, faulty or replaced | |
| `keep` is counted at each success of a job that has met no fault | |
| In `--scenario rivals`, two saves race over one base, which catches `NoTurn` in `segments` | |

The fourth came by chance: a save whose base was removed between two looks got `SHEAF_EXPIRED`, and not `SHEAF_CONFLICT`.

With the first fix taken out, the 4,000 seeds of `segments` that the tests run still pass. A test of the store stages that moment, and fails without it.

These are still looser than the contract.

- The rival or the `sheaf rm` that ends a turn after 2 s need not go on to commit or to remove anything.
- A draft may get `SHEAF_CORRUPT` when it begins empty over a damaged description, and when it closes under a rival's. It cannot tell whose
  checkpoint that is. The first should succeed, and the second is a conflict.
- On a disk so full that not even the reason can be written, a failure can still be recorded as a conflict. No check excuses that.
- `keep` is not counted if another process has acted in the save's turn. A reader or a rival may end it before the expiry, which is then left to the next save.
- `turn/` may stay in a checkpoint after any power cut in the seed.
- A purge under a save gives all calls of that job 60 s for a while, and not only that save.

## Thousands of links

A kernel makes the names of one directory one at a time. So the objects of each 256 grants have a subdirectory, and the links of a
partial save are made 32 at a time across those, while its bytes are still being written.

## What still asks which store it has

A checkpoint's life is behind `coordinator/backend/`, its bytes behind `store/storage.rs`, and the meeting of leaders behind
`sheaf/leader/meeting/`. What differs only in tuning is in `StoreTraits`, which is set where the store is opened. This counts the rest:

```sh
git grep -nE '(cluster|context)\.folder\b|is_in_folder\(\)|&self\.(folder|job_files)\b|self\.folder(\.is_|\.as_ref| \{)|\b(Folder|JobFiles)::of\(|session(\(\))?\.folder\(\)|Location::Folder\(|cluster\.servers\.is_empty' \
  -- crates bindings ':!*test*' ':!crates/*/src/folder/*' \
  ':!crates/coordinator/src/backend/*/*' ':!crates/server' ':!crates/catalog/src/etcd'
```

It finds 58 lines in 32 files at 5b18440, where we had counted 63 in 38, and 20 in 11 now. The aim was one.

| lines | where | why they are left |
| --- | --- | --- |
| 8 | `net/os/` | This is where a store is opened: its path, its keys, its file system, and whether there is a cluster file to read again |
| 3 | each of the three seams | They are in three crates, and `net`, which opens the store, is below all of them. Each chooses once |
| 6 | `coordinator/client/flat_attempt.rs`, `sheaf/drafts/session.rs`, `mpiio/paths/flat.rs` | With `SHEAF_PATHS`, MPI writes a flat file itself, and needs its real path. Servers have nothing like it, so a trait would only add methods that refuse |
| 3 | `local/` | It passes the location on to the processes that it starts, and keeps a whole job in a folder on loopback |

Two more lines ask whether a *file* is flat, to choose its domains (`coordinator/call.rs`) and whether a job's opens share a draft
(`coordinator/client/draft.rs`). The steps that only servers take, such as `coordinator/durable.rs`, are reached through their
backend, but are not yet in its directory.

## What it costs

The target was 1.05 times 5b18440, and no more than it for 1 MiB. **It is missed on CephFS. On a local disk it was met until the last fixes, which are timed below.** These are milliseconds,
the median of three runs in turn, with every byte checked. [The raw figures](results/folder-directories.txt) have the worse runs, and what was busy.

| old, new | ext4 `segments` | ext4 `flat` | CephFS `segments` | CephFS `flat` |
| --- | --- | --- | --- | --- |
| a full save | 426, 369 | 572, 438 | 792, 994: **missed** | new only, 1,857 |
| a cold restart | 316, 290 | 449, 373 | 749, 900: **missed** | new only, 293 |
| a 2% update | 77, 60 | 727, 615 | 250, 536: **missed** | new only, 1,961 |
| 1 MiB | 12.0, 11.0 | 14.6, 12.7 | 96, 111: **missed** | new only, 178 |

The machines drifted: in another series the new build took 818 and 715 for the first two rows on CephFS. The worst small save there fell from 4 s
to 134 ms. `flat` on CephFS was not compared, since the old build's runs reached their time limit or were lost.

**After the checks of lengths** ([raw figures](results/folder-lengths.txt)), `flat` and restarts on ext4 still met the target. `segments` **missed** it:
1.10 times the old time for a full save, 1.12 for a 2% update, and 1.03 for 1 MiB. The machine slowed down throughout, by more than that, and the new
build always ran second. Six more runs with a later new build, which ran first, gave 1.02, 1.05 and 1.03, and 0.95 for a restart.
All medians lie inside the old build's range, but the new one was slower in both orders. So an update and a small save narrowly miss. CephFS was not timed again.
Both new builds were steps on the way to 2622b70, and are not in the history.

**Inheriting is slow on CephFS.** A tiny update over about 260 files took 1,246 ms against 159, in one run each. That is 4 ms a file, so the links
overlap far less than we meant them to. Thousands of files were not measured: 8 GiB made no more than these. We guessed that the writers' use of
the same directory held the links up, but linking before writing gained nothing. The cause is not known. In a trace, the deletion of the
expired checkpoint's links to the same files ran at the same time.

**200 jobs** with a file each take 100 ms for a save in one folder on ext4, and 232 in a folder each, where each makes a reserve. The old log
took 685, and 9 s at worst. On CephFS the run did not end within its 40 s, so nothing is shown there.

**512 nodes** that save 512 MiB to an empty folder make 135 files, 74 syncs and 33 other changes, where they made 205, 157 and 91. They look
three times as often, 4,821 calls against 1,573, mostly because each call opens the folder and a parent so as to follow no link.

**Two waits for CephFS's journal** were found by tracing. The first other client to open a file that had been renamed waited up to 5 s, and
10 ms if it had been made under its own name. So a description is renamed only after a first try has failed. And nodes that joined waited 3.7 s
for `.sheaf/jobs`, which is now synced after a change.

**Real power cuts** were [repeated](folder.md#a-real-loss-of-power) on five machines, four times, with jobs in both formats on CephFS and on each
client's ext4. All 40 restarts had the last save that a rank had seen succeed, or the next, with no wrong byte. So had every flat file before
any job touched it ([the log](results/machines/folder-directories-power-loss.txt)).
