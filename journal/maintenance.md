# Maintenance that costs what has changed

## The problems

Both were reproduced on 0.2.0 with real processes.

1. **Any commit started repair and reclaiming over everything stored.** With 8,000 small files, one small save a second kept
   more than a core busy, and `sheaf status` took 7 s.
2. **Saves that came faster than reclaiming failed.** The guide asks for room for `keep + 1` checkpoints. With 12% more than that
   and a save every half second, five saves in a row got `SHEAF_NO_SPACE`. The space was held by an expired checkpoint, and then
   by what the save's own revoked grants had written. Maintenance cannot free those while the attempt is open.

## Following the log

The [catalog's log](recovery.md) names the records that each change wrote, and the attempt that it ended. The keeper holds a
snapshot, and brings it up to date from the log (`Ledger::update`).

- **Reclaiming** (`keeper/reclaim.rs`) looks only at attempts that have ended, or whose manifest is no longer kept or held. It asks
  servers for the objects of those attempts, and reads only the manifests that name them. A server is listed in full only after it
  restarts or misses a round.
- **Repair** (`keeper/repair.rs`) checks a file when it changes. It checks all files when a server goes, returns or finds damage.
- **`status`** still checks everything, so that its answer is fresh. It reads 64 manifests at a time, and has the servers confirm
  up to 65,536 parts at once.
- **A routine check** of everything catches what the log cannot show. It runs every 60 ticks, or one tick for every ten files if
  that is longer. A tick is a second by default, so that is about 13 minutes for 8,000 files.

Only this was built. The other options have no numbers, and these are arguments against them:

| option | why not |
| --- | --- |
| Run the full round less often | Space comes back later, which makes the second problem worse |
| Cache manifests | Every round still lists every server, and confirms every part |
| Count references in the catalog | A commit must change a record for each attempt that it inherits from, and one wrong count deletes data |
| Have `status` report the keeper's last finding | It could say zero just after a server has lost its disk |

## A save that finds no space

The coordinator stops granting cells, and reclaims by itself (`coordinator/space.rs`). It also deletes the objects of its own
revoked grants. Then it grants the cells again. Only after that may it write narrower groups to avoid full servers, since those take
more space. The call gets `SHEAF_NO_SPACE` if no server has had room for 12 s. Reclaiming in every commit would also have freed
the expired checkpoint, but every save would then wait for deletions.

## Figures

0.2.0 is a release build. The new one is a debug build, optimised but with assertions, so the comparison is against it. The two ran
alternately on 32 cores that were busy with other work, at a load of 90 to 135. **Trust the CPU times more than the wall times.**

Ten servers and two aggregators on tmpfs hold 8,000 files of 100 bytes. `sheaf import` saves one of them once a second, for 20 s.
CPU is user and system time of all the cluster's processes. Each build had two such runs, and `status` ran twice after each.

| | 0.2.0 | now |
| --- | --- | --- |
| cores in use while saving | 1.33, 1.29 | 0.18, 0.20 |
| `status`, wall time | 7.0 s each time | 0.9 to 1.4 s |
| `status`, its own CPU | 1.5 to 2.0 s | 0.5 s |
| the cluster's CPU during `status`, maintenance included | 5 to 13 s | 2.5 to 3.2 s |
| with 300 files: servers' read system calls in the 3 s after a save, less those when idle | 600 to 620 | 5 to 25 |

The runs were too short to include a routine check. 0.2.0's 7 s is the time limit of `status`, so its check had not even
finished.

A small save is `sheaf bench -n 4 --nodes 2 --bytes 1MB --saves 100`, on a new cluster on a real disk, three times each:

| | 0.2.0 | now |
| --- | --- | --- |
| median save | 56, 48, 67 ms | 57, 85, 68 ms |
| the cluster's CPU for each save | 102, 107, 96 ms | 136, 125, 128 ms |

So a small save takes about a quarter more CPU. These runs cannot tell how much of that is the debug build, nor show a difference
in wall time. A save now waits for two syncs of the catalog's log on a quorum of servers, where 0.2.0 waited for one.

For space, `sheaf bench` saved 128 MiB 15 times on a tmpfs with 12% to spare. 0.2.0 finished three saves. The fourth found the
servers full, and had not returned when it was stopped after 40 s. Now all 15 succeed, in 0.4 to 1.0 s each.

The tests are `maintenance_after_a_commit_does_not_read_the_other_files` and
`saves_that_come_faster_than_the_keeper_reclaims_find_room`.

## Repair beside calls

While any call was open, a repair ran one task, however large the cluster. It now runs a quarter of the tasks that it has on an idle one,
and [takes turns](sharing-a-disk.md) with the calls at each disk. A budget of bytes a second was only reasoned about: nobody knows a cluster's rate.

`bench/yardsticks/crowd/repair_share.py` lost one of 48 disks with 2.4 GB stored. With one task, the repair took 13.3 s, and saves went from 0.48 to 0.60 s.
With a quarter it took 11.8 s, but on a machine so starved that saves went from 1.3 to 3.6 s. Those two runs show no gain, and need repeating.

## What is left

- `status` still takes time in proportion to what is stored, and so does the reclaiming that a save does when a server is full.
- A server remembers about 131,000 objects. Past that, listing an attempt's objects reads the whole folder.
- With many files the routine check is rare, so a loss that no server notices is found later than it was.
- A round still walks the keeper's snapshot in memory, to find the manifests that name an attempt.
