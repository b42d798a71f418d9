# A folder under faults

The folder backend had passed its tests on a local disk, where no cache is stale, no reply is lost and nothing loses power.
Someone who had not written it then put it in the simulator and in `sheaf chaos`. This is how, and what that found.

## The simulated file system

`sim/src/world/folder/` has a server and one client for each node. It is as hostile as the header of `net/src/file_system.rs` allows.

| | what it does |
| --- | --- |
| caches | A client remembers lookups, absences and listings for up to 60 s. A remembered name whose file has gone gives the old file or `ESTALE`. In some seeds a client learns nothing from a change that is refused |
| calls | Each runs in the server's process, so it lands although its caller was dropped or killed. It can hang, come 40 s late, be sent twice, or fail: undone, done, or done later |
| files | A descriptor writes to its file whatever has become of the names. Unsynced data is written back late, or lost with its client. A failed sync loses the data, and the next sync succeeds |
| power | Unsynced changes to names survive or not, each by itself, even in one directory. Only a rename is atomic |
| room | The file system fills up, for everything or for all but the catalog |
| clocks | One lane's dates are wrong by up to 30 years |

The scenarios `segments` and `flat` run the jobs and drafts of the other scenarios, with `sheaf rm`, and with `sheaf ls` in bursts so that
the log is compacted under paused writers. Faults strike at any step and at any call on the file system. The checks:

- The history checker is the one that servers have. It is shown an entry of the log only when that is *durable*. So anything that
  is told to a rank too early is caught at once, and no power cut has to hit the right moment.
- At every success a copy of the folder loses power, and a new client must read the checkpoint back from it.
- `DIR/FILE` is compared with the model whenever its name or its bytes change.
- Afterwards only short jobs visit the folder. They must leave no dead attempt, no stray file and no record of a run.

## What it found

The first 3,000 seeds of each format, on the code as it had landed, broke a promise in 54% of seeds, nearly all by the first row.
Counts are from 8,000 seeds of `flat` on that code. Rows without one showed only after others were mended.

| seeds | what happened | the mend |
| --- | --- | --- |
| half | Dead jobs' attempts and records stayed for ever | [below](#dead-jobs) |
| 22 | `sheaf rm` removed a save's staged name and died. The save succeeded, and `DIR/FILE` was still the checkpoint before | `rm` publishes first, and then removes |
| 10 | **A power cut left a hole in the log, and the whole folder was `SHEAF_CORRUPT`.** A writer had built on an entry that another had linked but not yet synced | A writer syncs the directory before it links, unless the last entry was its own |
| 9 | One failed read or write failed the close of a draft, whose bytes no rank has any more | Each segment of the copy is tried again |
| 6 | **`DIR/FILE` went back to an older checkpoint.** A link that had failed, and had been made again, landed after all and brought a staged name back | Staged names are given by a rename, from a private name that each try draws afresh |
| 1 | A job whose client hung for 30 s was declared lost by another | below |
| 1 | A stale lookup failed a command | The log outwaits errors that a stale cache would explain |
| some | A save that died left a link beside the flat file, for ever | All saves use one name for it |
| | The same going back, after my first mend of `rm`, which removed the file before the staged name. A power cut revived that name, and a read of the old checkpoint published it | as above: a staged name goes only by the rename |
| | A client that hung for 90 s while it read the log reported it as damaged | Only a try that *began* after the limit counts |
| | On a full file system every try at starting a generation left a directory | One directory for each process and generation |
| | `sheaf rm` failed because a stale listing had not emptied a directory | The next round removes it |

Two more were found by reading, and have tests on real processes in `hung_folder.rs`. A call that waited for a hung file system logged
nothing. And while a file system is unmounted every name seems absent, which was taken for "somebody has already renamed it": a save
succeeded without `DIR/FILE`.

I expected to find a log number won twice, or a stale read taken for an outcome. The author's reasoning held for both. Seven deliberate
bugs show that the checks can fail, among them those two (`Flaw::IN_FOLDER`).

## Dead jobs

Nothing in a folder can tell a dead job from one whose client hangs, and nothing runs there to watch.

| option | |
| --- | --- |
| Watch a lease for 30 s, as it was | Short jobs and `sheaf rm` never free anything. A hung client, or a watcher's stale cache, loses a live job |
| Watch for longer | Short jobs still free nothing |
| One date in the record | One node with a wrong clock ends every live job that it sees |
| **Two visits** | Chosen |

Every change to a run's records leaves a date. A job that finds it more than ten minutes off leaves its own date, and the run's next change
clears that. The attempt is ended only when a third date is ten minutes from both (`core/last_seen.rs`). No one clock can bring that about.
Only the call fails, with `SHEAF_UNAVAILABLE`, and a job that is alive goes on. A run with no open attempt is forgotten in the same way, after
twice 30 days. The usual dead job needs none of this: its save is ended as soon as the file has another newest checkpoint, or has been removed.

One case still trusts the short lease. A save that finds the folder full ends attempts that it has watched be silent for 30 s. Otherwise the
first restart after a crash would fail wherever the quota has room for just one more checkpoint.

## Real processes

`sheaf chaos --folder FORMAT` runs five jobs on two files, two of them rivals. Its blows are dealt like cards: kill or pause, one rank or the
whole job, at each step or at any moment. One that misses goes back, so 60 faults (68 for `flat`) are every kind once. Meanwhile a plain reader opens
`DIR/FILE` several times a second, and is held to what a load is. With `--mounts` and `--mount-script`, nodes have clients of their own, which are killed,
mounted again and paused.

On a local disk it found nothing. On CephFS, with `ceph-fuse`, it found two things.

- **Jobs held each other up for 5 s at a time, until joins failed.** The metadata server answers a change before it has journalled it, and
  keeps the directory locked until its next tick. A sync ends that wait, but opening the directory in order to sync it needs the same lock. Compaction
  removes 32 entries, and each could cost everyone 5 s. So on FUSE the log's directory is now opened before each change, and synced after it
  (`net/os/flush.rs`). The slowest load outside any fault went from 91 s to 7 s, in one run each on a busy machine. Single stalls of 5 s remain.
- A read of an older flat checkpoint got `SHEAF_CORRUPT` for a file that was there. That is the client losing the other names of a
  hard link that is renamed over, which `make test-ceph` had met at the same time.

## Not covered

- A node that reaches the folder but none of the other nodes cannot tell that the fault is its own. That is a cut between nodes, which
  [counts for both](../docs/guarantees.md#the-promises), so it adds up with a neighbour's outage that it overlaps. The simulator at first counted
  it for one node only, and 2 seeds in 10,000 then lost a job. It now has both faults: this one, and a node that is cut off from everything.
- A server that loses acknowledged changes while clients live on, as Lustre can when it evicts one during a recovery.
- A client that refuses a `rename` or a `link` from its own cache, without asking the server.
- `FILE.sheaf.json` is not in the simulator. Its renames and the file's are each synced before the next, but no test cuts the power between them.
- A `sheaf rm` that dies can leave a file listed and readable through Sheaf, but without `DIR/FILE`. Run it again.
