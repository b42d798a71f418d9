# The sixth review: servers

A reviewer who wrote none of the code tried to lose data on servers, with a debug build. Folders and the MPI-IO layer were left out.
That build, and those of the repeats, were steps on the way to 2622b70, and are not in the history.

A C program against `sheaf.h` played the ranks. A script recorded every call, and held it to the promises: one status on all ranks, every byte
as a model has it, no failed number readable, no newest older than the last success, the 30 s and 60 s, and peak resident sizes. Each cluster had a network
of its own, so that processes could be cut off. Disks were in memory, so a "power cut" killed all processes and lost no unsynced write. Other work
loaded the machine heavily, which is why the findings about time have controls.

About 14,000 calls read back 120 GB. No byte was wrong, and no two ranks got different statuses.

## Findings

### 1. A disk that gives back wrong stripes still confirms them (promise 1)

Save 64 MiB on ten servers. Flip a byte in every page of one server's objects, but for their last 8 KiB, and keep their times of change. Five small
saves over 45 s succeed, and `degraded_bytes` stays 0. Replace another server with an empty one, and the newest checkpoint is `SHEAF_CORRUPT`.

A confirmation and the idle probe read only trailers (`server/confirm.rs`, `server/disk_probe.rs`), and the scrub comes once a day.
[The journal](failed-disks.md) says so. The promise says that a server whose disk no longer gives back what it stores confirms nothing, with no
exception. No cheap check finds one bad sector, but reading one stripe with the trailer would find this disk.

### 2. Reads that cannot succeed hold up other jobs (promise 7)

One server is dead and another paused. Some jobs read a file of 300 MiB that needs both, and try again when refused. Another job saves a new file of 100 MiB.

| readers | the first saves, in seconds |
| ---: | --- |
| 0 | 4, 0, 0 |
| 6 | 22, 7, 11 |
| 20 | 102, 50 |

With a hung disk for the paused server, and 20 readers that try once, a save of 20 MiB took 52 s, and 1.3 s without them. With both servers dead it took
1.7 s, so it is not the machine. By the code, a task keeps one of its aggregator's six turns while it waits for a silent server, and only
a run whose *nodes* are silent is preempted (`aggregator/stall.rs`). The readers were refused after up to 58.5 s.

### 3. Rank 0 dies after a restart of the catalog, without a quorum (promise 7)

Kill or pause six of ten servers, restart the catalog, begin a save, and kill rank 0. The others had no outcome after 100 s, although the catalog
answered and the save never had a quorum. They wait for one (`copies_for` in `catalog/ledger/outcomes.rs`). Without the restart, or if another rank dies,
the outcome takes at most 4 s. [The journal](recovery.md#what-is-left) has this case, and the guide's exceptions do not.
The ranks log why they wait.

### 4. The mount gives its error late (promise 7)

With two servers dead, `dd` got `EIO` after 76 s. With one rotted and one hung it took 89 s. With one dead and one hung, single calls of `pread` took 60.5 to 61.1 s,
and returned short. The mount's log shows three refusals in a row, of 25 to 32 s each. Probably the kernel asks again when its read-ahead has failed,
and each request gets a new clock.

### 5. Two etcd members are not always enough

Cut the power, and start without member 1. Cut it again, and start without member 2. No job joined in 117 s, and one did 3 s after all three were started.
Nothing was lost. The guide says so, since member 1 has missed a start, but promise 7 has no such exception.

### 6. An abort when a limit on memory is set late

With aggregators in the job, rank 0 saves, lowers its limit on addresses to what it has mapped, and is refused a save of 8 million pieces. Its next
read aborts in glibc, "failed to register TLS destructor", in 6 runs of 6. Probably `FrugalThreads::run` starts its first thread without asking for room.
It did not happen with 1 MB to spare, or with a limit that was there from the start. [The guide](../docs/memory.md) does not cover small allocations without headroom.

## What became of the findings

Each fix has a test that fails without it, and the reviewer's scenarios for 2, 4 and 6 were run again.

- **1 is fixed.** A server now reads a block of data, and not only a trailer, before it confirms. It is still a sample.
- **3 and 5 stay.** An answer in 3 could break promise 2, so [the guide](../docs/bugs.md) lists it. The guide to deploying lists 5.
- **2 is fixed.** Reads of a server that is down [give way to other jobs](isolating-jobs.md#tasks-that-wait-for-servers). The save beside 20 readers takes
  4.8 s, and later ones at most 2.1 s. The test is `reads_that_need_a_paused_server_do_not_hold_up_another_job`. Three or more hung disks are not covered.
- **4 is fixed.** For 16 s after a refusal, reads of that open file get 2 s each (`mount/refusals.rs`). `dd` gets `EIO` after 29 s with two servers dead,
  and after 35 s with rot and a hung disk. The calls of `pread` take 35, 4 and 4 s. Failing such reads unasked was rejected, since the servers may be back.
- **6 is fixed.** A core dump showed a thread with no heap, which had been started to read the cluster file again. With less than 4 MiB of room that read is
  now left out, and other blocking work is done by its caller if there is no thread yet. Six runs of six give `SHEAF_NO_MEMORY`.
  Other small allocations without headroom can still abort, as the guide says.
- **The dropped etcd test has its equal**: `a_disk_from_a_snapshot_and_a_lagging_one_are_refused_until_they_are_recovered`. It passed at once.

## What held

| tried | result |
| --- | --- |
| five campaigns of 7 minutes, embedded and etcd: 294 kills, pauses, cuts, wipes, old disks, rot, and dead, full or hung disks | 11,240 calls, the longest 13.7 s. 17 were refused, all where the embedded catalog was being rolled back |
| after each: a power cut, the catalog and one server lost, and `sheaf recover` | all 20 kept checkpoints were right |
| 11 faults at each of four steps of a commit, and mostly one more server lost at once | 44 of 44 reads were right |
| a disk that fails reads, writes, syncs or all | shown in 1.1 s, and rebuilt. Two further losses in turn cost nothing |
| 512 nodes save 4.5 GiB, then 1,000 small saves, a loss and a repair | right. Servers took 85 MB, and aggregators 166 MB |
| 256 nodes with 60,000 tiny pieces each, and up to three readers | aggregators took 152 MB |
| 24 large overlapping saves from three grids, with six servers wiped in turn | right |
| ten pairs of server faults | refused within 41 s, or done. With six servers out, within 53 s |
| a silent rank, with up to six servers out | one outcome within 26.3 s |
| racks of 2+2 and 2+2+2, with ten kinds of fault | every call succeeded |
| a power cut, and two of three etcd members | a job joined after 12 s |
| six servers return after `--without` | no file was deleted |
| each of a server's own files damaged or removed, and the catalog lost | 10 of 10 recovered |
| one checkpoint beyond repair | the others were repaired |
| an edit of `parity` | `status`, servers and jobs say so |

The fingerprints' bound was checked by reading, and no collision was attempted. Fencing was tested only through what readers saw, and the library's
proportional set size was not measured. No bug was put back, and the simulator was not run.

## The changed tests

These verdicts come from reading.

| test | verdict |
| --- | --- |
| for `an_old_disk_and_a_lagging_one_wait_for_the_third` | The catalog alone now promises less, on purpose: it may lose a write. With `e2e/etcd.rs`, which requires a refusal and then the right bytes, it is as strict for users. The twin with a disk from a snapshot was dropped, and no test has that disk with the third member absent for over 10 s |
| the positive control of `strangers.rs` | stricter: it adds a foreign key under a member's name |
| `a_running_job_outlives_every_server_that_it_began_with` | as strict. Only its preparation changed |
| for `FailureStreak` | as strict. The test that was reversed had required the bug |
| for `task_proven_alive` | as strict. It gains two bounds of 60 s |
| the flat check that allows zeros in a hole | weaker than the last version, and rightly: only zeros that cover no whole block pass, and contents are still compared. It judges each write alone, so adjacent short writes could fill a block unnoticed |
| `no_memory.c`, with one more collective call | as strict. It removes a race of the test's own |
| the join in `no_memory.rs` | as strict. Status 10 replaces the text of a message, one refusal must still name the thread, and the sweep grew from 96 to 320 MiB |
| `SEEDS`, from 21,500 to 23,700 | as strict: 23,700 x 2/3 x 7/11 is 10,055. `docs/promises.md` still says 21,500 |

No other load or limit that was read had shrunk.

## Excuses and exceptions that the contract does not have

In the simulator:

- A rotted server always counts as the one loss, also if it confirmed afterwards (`FaultLog::losses`). So finding 1 cannot be seen.
- A rank's wait for an unverified catalog is excused although nothing was committed (`time_limits.rs`). That is finding 3.
- Any slow server raises the 60 s to 240 s.
- Two losses at any two times excuse `SHEAF_CORRUPT` until the log is emptied, even with a repair between them.
- Too few servers for one moment excuse `SHEAF_UNAVAILABLE` for the rest of that call, even if it does not need them.

In `docs/promises.md`, these exceptions to promise 7 are not in the contract: refusals after up to 77 s; counting the 60 s from when rot is first read; the wait of a join,
a read or a failure for a quorum after a death; a crawling job that slows others; a firewall's reset; and two outages that add up. The wait for ever of a
warned rank fits promise 2, but not the 30 s. The exception to promise 2 for nonblocking MPI-IO is not in the contract either.

## Repeated after the fixes

A reviewer who wrote none of the fixes ran the campaigns again, with a debug build that had those fixes and the same limits, timing, workloads and seeds.
The two cases with 512 and 256 nodes were left out, since the whole test suite was loading the machine. The scenarios of the findings were then run once more,
and both results are given.

In 81 scenarios, 13,464 calls read back 117 GB. No byte was wrong, no two ranks got different statuses, and no failed or stale checkpoint was read.
Apart from finding 3, no call took over 46 s, and no command over 53 s. The five random campaigns had 290 faults and 11,775 calls, the longest 13.7 s.
Eleven were refused, all where the embedded catalog was being rolled back. After the power cut and `sheaf recover`, all 20 kept checkpoints were right,
and so were the 44 reads after faults at the steps of a commit.

| finding | verdict | result |
| --- | --- | --- |
| 1 | fixed | The first small save finds the rot, and the server is rebuilt. The read after a further loss is right, in 3 runs of 3, one of them without the pauses |
| 2 | fixed. Saves are still slowed, by seconds | Beside 20 readers the first save took 13.8 and 8.1 s, against 5.1 and 4.7 s without them. It had taken 102 s. Later saves took at most 2.4 and 9.0 s, against 1.3 s. With a hung disk the first took 4.7 s, and had taken 52 s. The readers were refused within 34 s |
| 3 | stays | No outcome after 100 s, in 3 runs of 3. Promise 7 is not kept here, as the guide says |
| 4 | fixed | `dd` got `EIO` after 29 s with two servers dead, and after 40 and 37 s with rot and a hung disk. The longest `pread` took 34 s. In one run with a hung disk all three calls succeeded, so it showed nothing |
| 5 | stays | No job joined in 117 s, in 3 runs of 3. One did 2 s after all three members were started, and nothing was lost |
| 6 | fixed | No abort in 12 jobs of 12. All ranks get `SHEAF_NO_MEMORY` |

There is no new finding. One answer changed, and rightly: with two rotted servers, a small save that inherits from them now gets `SHEAF_CORRUPT`. It used to succeed.

The saves of finding 2 were slower than the 4.8 and 2.1 s above. In the second run, ten in a row took 2 to 9 s, while those of the control took at most 1.2 s.
The load average was over 100 on 32 cores, and these runs cannot tell a lack of processors from a wait in Sheaf.

Two more tests were replaced. These verdicts come from reading.

| test | verdict |
| --- | --- |
| `a_suspect_is_asked_only_as_a_last_resort` | as strict. It still requires that no suspect is asked while the others suffice, the exact order of fetches, and the right bytes. The old order waited for one suspect before it asked the next, which no promise requires, and which works against the 60 s |
| `a_join_without_room_for_a_thread_is_refused` | as strict. It passes over a limit only if the loader fails, so that none of Sheaf's code has run, and only before the first refusal, which is still required. Tried by hand, that is one limit of 75: the library loads under 28 MiB, and not under 24 |

### A last repeat

A reviewer who wrote none of the last fixes ran `all2` and `all3` once more, with a debug build that had those too and the same limits, timing, workloads and seeds, under a load average of about 130 on 32 cores.
In 39 scenarios, 721 calls read back 5.6 GB. No byte was wrong, no two ranks got different statuses, no failed or stale checkpoint was read, and nothing aborted.
**Finding 3 stays:** in 2 runs of 2 there was no outcome after 100 s, so promise 7 is not kept there. Apart from that, no call took over 46 s and no command over 53 s.
The counts of errors are those of the repeat before, but for one `SHEAF_NO_MEMORY` fewer. With 256 ranks, an aggregator peaked at 156 MB and a server at 51 MB.
There is no new finding. The random campaigns and the scenarios of findings 1, 2 and 5 were not repeated. The last fixes were not aimed at, so this shows only that they broke nothing here.
Nothing in `testing/sim` changed between the build of [review 7](review-7.md)'s second repeat and this one, so there was no check or excuse to judge.

### After that

**Finding 3** was [fixed](recovery.md#a-catalog-that-is-not-yet-verified) for a coordinator that dies in the save, or is seen to have died before it. That was tested
in the simulator, and not reviewed again. **Finding 5 stays.** Member 1 never caught up, so member 2 is the second of three to be out, and promise 7 covers one.
