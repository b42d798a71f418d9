# A folder under faults

On a local disk no cache is stale, no reply is lost and nothing loses power. So someone who had not written the folder backend put it in the
simulator. That was done for the first layout, which had one log, and again when a checkpoint became a directory. This is the second time.

## The simulated file system

`sim/src/world/folder/` has a server and one client for each node. It is as hostile as the header of `net/src/file_system.rs` allows.

| | what it does |
| --- | --- |
| caches | A client remembers lookups, absences and listings for up to 60 s, and refuses a rename or a link from what it remembers. A remembered name whose file has gone gives the old file or `ESTALE` |
| calls | Each runs in the server's process, so it lands although its caller was dropped or killed, and in a directory that has been renamed since. It can hang, come 40 s late, be sent twice, or fail: undone, done, or done later |
| files | Unsynced data is written back late, or lost with its client. A failed sync loses the data of every writer on that client, and tells only one |
| power | Unsynced changes to names survive or not, each by itself, even in one directory. Only a rename is atomic |
| room | The file system fills up, and says so at the write or only at the sync |
| rights | The folder becomes unwritable, or sticky and another user's, for a moment or for a whole round of jobs |
| clocks | One lane's dates are wrong by up to 30 years |

## The load

The scenarios `segments` and `flat` run one to three rounds of the jobs and drafts of the other scenarios. Faults strike at any step and at any call.

| | |
| --- | --- |
| beside the jobs | `sheaf rm`, with and without `--after`, under a paused save and killed half-way, and a job that uses the numbers again. A colleague or root who lists, verifies and exports. Empty directories are removed. Checkpoints lose files or get a wrong bit. A slow `cp -r` |
| between two rounds | `.sheaf/` is deleted, or any of its files purged. The newest directory is removed by hand. The folder becomes the next round's `SHEAF_FROM` |

## The checks

- The model follows every change to the names in `FILE.sheaf`, and asks whether its author had the right. A job may remove a checkpoint only under
  `keep` newer ones that are whole and durable. `sheaf rm` must go in order, and never touch what was committed after it ended.
- A commit counts for its ranks, for readers and for `DIR/FILE` only once it is *durable*. So no power cut has to hit the right moment.
- At every success a copy of the folder loses power, and a new process reads the checkpoint back. Half of the time it gets that one directory alone.
- `DIR/FILE` and its list of arrays are compared with the model whenever a name or a byte of either changes.
- `SHEAF_CORRUPT` needs damage in that very directory, or for a draft in its base or its own files ([with one exception](folder-directories.md#checks-that-were-too-loose)). In a copy, each checkpoint reads right or is reported as damaged.
- A process that only looks must not even try to write.
- A call has 30 s, or 60 s if it may be refused, and the time for which its own nodes and clients were faulty. Stale caches add nothing.
- Afterwards only short jobs visit the folder. They must leave no dead job's bytes and no run. One more save must then succeed.

Three answers are right now that were not with a log. A read gets `SHEAF_EXPIRED` if its checkpoint goes meanwhile. A save gets `SHEAF_CONFLICT`
although no rival commits, if it has had the turn for 2 s while another save or a `sheaf rm` waits. And a write that lands late can leave a file that nothing names
in a checkpoint's directory, which goes with that checkpoint.

## What it found

On the code as it was first written, 200 of 800 seeds broke a check, some of them through mistakes in the checks. No seed read a wrong byte from a checkpoint.

| what happened | the mend |
| --- | --- |
| **A save never returned** if `sheaf rm` removed its file just after the commit. It kept trying to sync a directory that had gone | A removed directory needs only its parent synced |
| **A healthy save was given up** if describing it took 4 s. Its own proposed success was taken for its result. So was the result of a try that it had discarded | A renewal asks whether the save's directory is still there |
| **A live run was forgotten**: once because it had no date and one clock was wrong, and once because its empty directory had been tidied away and made again | A run without a date is given today's. A missing directory is not removed |
| **A collective write to a draft failed, and its bytes were in the draft**, if its coordinator died in between | The slot names the draft. Whoever settles the call stops the save, takes the next record's number, and reads the records |
| A read of one revision of a draft got a later one | It gets `SHEAF_EXPIRED` |
| `DIR/FILE` stayed older than the newest checkpoint, or missing, after a power cut, a dead `sheaf rm` or the deletion of `.sheaf/` | A restart publishes it again, unless the file that is there may be the last copy of something |
| `sheaf rm` left `DIR/FILE` if no description could be read, and the next save was refused | An image in the directory also says that the file is flat |
| A save that a rival had aborted tried for 24 s, and got `SHEAF_UNAVAILABLE`. So did a write to a draft that had ended | It gets `SHEAF_CONFLICT` at the next renewal |
| Damage to a save's base was reported as a rival's commit | The base is still the newest |
| Damage in `SHEAF_FROM` stopped a first save that inherited nothing | It stops only one that inherits |
| `sheaf verify` called a checkpoint damaged, or the file empty, when checkpoints expired under it | It looks again |
| Leftovers stayed for ever: all, if restarts found no checkpoint; a turn whose marker was lost; job files; runs beyond the sixteenth; dozens of one job's tries | The sweep covers each |
| Removing empty directories ended a draft as it began | Its directory has a marker |

Two more were found by reading. A list of arrays that was staged before another change replaced the list could be paired with the wrong file.
And a read in `SHEAF_FROM` that had failed still chose the first save's parent.

Each of `InjectedBug::IN_FOLDER` is caught by the promise that it breaks. `make test` runs 4,000 seeds of each scenario.

## Dead jobs

Nothing in a folder can tell a dead job from one whose client hangs, and nothing runs there to watch.

| option | |
| --- | --- |
| Watch a lease for 30 s, as it was at first | Short jobs and `sheaf rm` never free anything. A hung client, or a watcher's stale cache, loses a live job |
| Watch for longer | Short jobs still free nothing |
| One date | One node with a wrong clock ends every live job that it sees |
| **Two visits** | Chosen |

A run leaves a date as its sign of life. A job that finds it more than ten minutes off leaves its own date, and the run's next renewal
clears that. The save is aborted only when a third date is ten minutes from both (`core/last_seen.rs`). No one clock can bring that about.
Only the call fails, with `SHEAF_UNAVAILABLE`, and a job that is alive goes on. A run is forgotten in the same way, after twice 30 days.
The usual dead job needs none of this: the next commit to its file aborts its save.

One case still trusts the short lease. A save that finds the folder full aborts saves that it has watched be silent for 30 s. Otherwise the
first restart after a crash would fail wherever the quota has room for just one more checkpoint.

## Real processes

`sheaf chaos --folder FORMAT` runs five jobs on two files, two of them rivals. Its blows are dealt like cards: kill or pause, one rank or the
whole job, at each step or at any moment. One that misses goes back, so 60 faults (68 for `flat`) are every kind once. Meanwhile a plain reader opens
`DIR/FILE` several times a second, and is held to what a load is. With `--mounts` and `--mount-script`, nodes have clients of their own, which are killed,
mounted again and paused.

These runs were made on the earlier layout, which had one log. On a local disk they found nothing. On CephFS, with `ceph-fuse`, they found two things.

- **Jobs held each other up for 5 s at a time, until joins failed.** The metadata server answers a change before it has journalled it, and
  keeps the directory locked until its next tick. A sync ends that wait, but opening the directory in order to sync it needs the same lock. Compaction
  removes 32 entries, and each could cost everyone 5 s. So on FUSE the log's directory is now opened before each change, and synced after it
  (`net/os/flush.rs`). The slowest load outside any fault went from 91 s to 7 s, in one run each on a busy machine. Single stalls of 5 s remain.
- A read of an older flat checkpoint got `SHEAF_CORRUPT` for a file that was there. That is the client losing the other names of a
  hard link that is renamed over, which `make test-ceph` had met at the same time.

## Not covered

- Under running jobs, purges spare the slots of outcomes. Ranks that have lost their
  coordinator need them. Directories are removed by hand only when no job runs.
- After going back by hand, `DIR/FILE` stays the removed checkpoint until the next save or `sheaf rm --after`. Nothing tells it from a user's own file.
- A flat checkpoint never loses both its description and its image here. If all did, `sheaf rm` would leave `DIR/FILE`.
- Symbolic links, and drafts that several opens share.
- A server that loses acknowledged changes while clients live on, as Lustre can when it evicts one during a recovery.
