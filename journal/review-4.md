# The fourth independent review

Of commit 78562b5, by someone who wrote none of it, with a checker of its own, [since replaced](one-checker.md). It ran on one
32-core machine at a load average of 20 to 150, with a debug build, so times are rough. Names in `code` such as
`outvoted 4` are arguments of `run.py`.

## What is promised

| | promise | result |
| --- | --- | --- |
| 1 | what was reported saved survives one lost server, or two with parity 2 | held, apart from promise 8 |
| 2 | all ranks get one status, and a failed attempt never shows | held for saves and reads; **not for joining** (5) |
| 3, 4 | whole images, never older than the last success; inherited bytes; buffers left alone | held, apart from promise 8 |
| 5 | replaced aggregators are fenced | only through what readers saw |
| 6 | bounded memory | only servers were measured: 107 MB with 8,000 files |
| 7 | progress past a dead, paused or hung part; an outcome within 30 s of a rank's death; jobs do not hold each other up | held |
| 8 | all that was saved is recovered, with a server lost too; no removed file comes back | **broken** (2, 3) |
| 8 | an old or wrong cluster file loses nothing | **broken** (1, 4) |
| guide | the catalog may be lost at any moment, and jobs need not be stopped | **broken** (3, 5, 7) |
| guide | `sheaf recover` can be run again at any time; `keep` and `parity` are the cluster's | held |
| guide | a full disk gives `SHEAF_NO_SPACE`, while reads and `sheaf rm` go on | held, **but for** (6) |
| MPI-IO | `NC_CLOBBER` spares local files; exit handlers may close; `MPI_Finalize` commits what was synced; a close after a recovery fails | held |

## Findings

**1. An old file that names an old catalog deletes saved checkpoints** (`moved_catalog`). The catalog is copied to a new
address, the original runs on, and one server keeps the old file. That server is the original's keeper. Within about a minute
it has deleted, on all servers, what was saved since, and reads give `SHEAF_CORRUPT`. `Replicate` and `Delete` ask only whether
a position is in the server's *past* (`History::includes`), which a stale catalog's is for 256 changes. `sheaf ls` with
that file also shows the old state without complaint.
If `sheaf recover` is run with the old file instead (`moved_catalog recover`), that one server gets a later generation.
Once its file is put right, it stops the real catalog, and recovery prefers its copy to nine newer ones: `best_copy` finds no
index in common, and ranks by generation. A file with 150 saves was gone.

**2. Recovery chooses the wrong side of a fork** (`outvoted 3`, `outvoted 4`, `outvoted_under_load 3`). One server is down during
a save. Later the catalog is put back and another server loses its disk. The lagging server and the empty one follow the
restored catalog, and outvote or tie with those that have the save. All servers answer the recovery, which reports success.
Saved checkpoints are "never committed", and a removed file came back. Under load on three servers it took only
`sheaf up` and `sheaf recover`. The quorum in `CopyCount::new` allows for a lost server's vote to vanish, but not for it
to change sides. Ten servers with one down are safe from this. But there, if those two start first, a save on them is
reported and then discarded (`outvoted 10 save`); the guarantees assume that away, and promise 8 does not.

**3. With etcd, recovery and running jobs hang** (`etcd_after_hiccup`, and both runs of `storm etcd`). It needs only
that a member was once paused or killed under load. `sheaf recover` says after 120 s that "only 0 of 10 servers answer".
Restarting the servers lets it through, but a running job's next call still hangs (`etcd_after_hiccup restart`).
The likely cause is in `etcd/client.rs`: a client's era only rises (`fetch_max`), so against a new or restored etcd
every swap is taken for a conflict, and `try_change` loops. A server does that in `mark_outdated`, holding its copy's lock.

**4. Recovery with an old list of servers loses checkpoints for good** (`recover_with_short_list`). Parity is 2, two of eleven servers
are down during a save, and the catalog and a third server are lost. A file that lists only those three recovers from them,
and the other eight give up their newer copies for the new generation. The guide asks for an up-to-date file, but nothing checks it.

**5. A join during a loss hangs, or ends differently on different ranks** (`joining`, and most storms). The rendezvous is
written once and is not copied, so later ranks never find rank 0. And one node is refused with `SHEAF_UNAVAILABLE` at once, while
another waits. Both were watched for 100 s; by the code they last for the ten minutes of `SHEAF_LATENESS`.

**6. On full disks `sheaf rm` stops working once the catalog has grown** (`full_with_crashed_jobs 1000`; 100 is fine). Records of
jobs that never left outgrow the servers' spare room in `copy_files.rs`. The removal reports failure but takes effect, and nothing is freed.

**7. A job that joined while the servers were down waits for ever if the catalog is then put back**
(`joined_without_servers`). Recovery finds nothing lacking, and `Transaction::run` has no outcome for a missing run in generation 0.

**Tests that were eased.** Commit 4fba92d cut the `bystander` scenario's eight jobs to eight divided by the aggregators.
Commit 78562b5 then added the queued work to its limit. That allowance is sound, and the bystander's own limit is unchanged. But it
removes the reason for the cut, which should be undone. The new limit after resuming is looser than the old 30 s on the slowest clusters.

## What held

| what | how |
| --- | --- |
| addresses that come back under new numbers, with an old keeper and an old `sheaf rm` | `renumbered` |
| a file with a weaker `parity` and `keep`, also during recovery | `weaker` |
| the catalog lost or put back at each step of a save, with a server lost and the coordinator paused or killed | `each_step`: 45 cases |
| the embedded catalog lost under load, with removals, expiry and paused ranks; recoveries killed, or three at once | `storm`, `interrupted_recovery` |
| a frozen ext4 under a server, the keeper or an etcd member, with another server dead too: no call over 5 s | `frozen`, `frozen_keeper`, `frozen_member` |
| a full cluster, one full server, and 60 saves with 12% of slack | `full`, `one_full`, `tight` |
| up to six stopped jobs cost another at most 1.6 s; a silent rank's job learns in 22 s | `stopped_ranks`, `dead_ranks` |
| with 8,000 files, a save a second costs 0.1 cores and `status` takes 0.8 s | `many_files` |
| an older catalog folder is refused clearly | `formats` |

There are 44 runs, with 30,924 saves and reads, 501 removals, 795 steps of faults and 167 rebuilt catalogs. The checker caught
all ten doctored records.

Not tried: a save of over 384 GiB to one server (the early sealing was only read), a real 0.2 folder, network cuts, power loss,
a failing sync, and the library's memory.

## The reviewer's own mistakes

- In `storm embedded 1 1`, a rank's `exit -1` is a SIGHUP from the shell. The same ended a first run of `frozen 3 1`.
- The `SHEAF_CORRUPT` in `storm etcd 1 5 60` follows from finding 3: the script wiped a second server, though the first was never repaired.
- Four things in the scripts were corrected and run again. `each_step` and `frozen` took rank 0 for the coordinator on a node with two ranks.
  `full_with_crashed_jobs` guessed a file's stored size, and now measures it. The record's clock was too coarse to catch one doctored record.

## What was done

By the authors, after the review. Each scenario was run again unchanged, and `results/` now has those runs.

**3.** The reviewer's guess was right. An etcd client now takes the era from each answer, also if it is lower, and a swap judges
by the era in its own answer. Separately, a server held one lock from its read of the catalog to its sync, so a slow catalog
kept a recovery from the copy. That lock now covers only the disk. An update that a recovery has overtaken starts again, so the copy
still cannot move after it was described. `sheaf recover` took 0.2 s, where it had failed after 120 s. Tests: `catalog/etcd.rs`, `server/copy.rs`.

**5.** While ranks are missing, the root checks twice a second whether the catalog was recovered or has lost the run, and then
writes its address again. It does not overwrite whatever address differs from its own, since a paused root would then displace
a later run of the same name. Copying addresses to the servers would not help a join that they never saw. A join now gives an
outdated catalog the 22 s that it gives a silent one. If the root has seen an outage that long, and ranks are still missing 5 s after it,
it decides `SHEAF_UNAVAILABLE`, which is what those who gave up were told. What is left: a rank that starts only after rank 0
has given up finds no run to ask, and gets `SHEAF_PEER_LOST` after `SHEAF_LATENESS`. Tests: `e2e/joining.rs`.

**6.** More spare room would only move the limit, refusing joins would stop reads, and deleting without a copy would break promise 8.
So a copy that does not fit on a full disk leaves out the runs whose last call changed no file. Those outcomes were never promised
copies, and they are what grows while saves are refused. The price is that such a job gets `SHEAF_PEER_LOST` if the catalog is then
recovered from that copy. A removal that cannot be confirmed, as when most servers are down, now says that it may have taken effect.
**The trimming was taken out again**, because of finding 8 below, so finding 6 is open.
Test: `server/copy.rs`.

**7.** A run without a record is now lost in every generation, so the job gets `SHEAF_PEER_LOST`. An empty catalog that no server
has yet noticed also lacks the record, so this outcome is given only once servers in parity + 1 failure domains vouch for
the catalog. Tests: `e2e/joining.rs`, `catalog/ledger.rs`.

All five storms were run again too. `storm etcd 1 5 60` first got `SHEAF_NO_SPACE`, during 80 s in which every cluster on the machine
reported a full disk (`results/storm-etcd-1-5-60-full-machine.txt`). It was run once more, with the free space watched, and passed.

## Checked again

By someone else who wrote none of it, after the fixes, at a load average of up to 170. No saved checkpoint was lost, and no
byte was wrong. There are two new findings.

**8. A trimmed copy breaks promise 2** (`trimmed_copy full`). A read is decided and its coordinator dies. One survivor asks the
catalog and gets `SHEAF_OK`. The other is paused while 2,000 jobs crash on full disks and the catalog is lost and recovered. It gets
`SHEAF_PEER_LOST` from the same call. The pause was 39 s, with `SHEAF_SILENCE=600`. With 600 jobs nothing was trimmed, and both got
`SHEAF_OK`, on full disks or not. The contract says that promise 2 holds for reads too, and the limit in the guarantees does not
say that ranks can disagree. By the code, failed saves are exposed in the same way. So is any such outcome whose few copies are lost.

**9. One server with an old file fails other jobs' saves** (`moved_catalog`, with and without `recover`). It answers that the
epoch is fenced, and it is not worked around. Two saves by a job with the right file got `SHEAF_UNAVAILABLE`, each after about 40 s,
with nine good servers. They succeeded before the fixes. Promise 8 lets that server be refused, but promise 7 wants the saves to succeed.

**The old scenarios** were run unchanged, once each.

| scenario | result |
| --- | --- |
| `outvoted 3`, `outvoted 4`, `outvoted_under_load 3`, `etcd_after_hiccup`, `joining`, `storm embedded 1 3` | passed |
| `joined_without_servers` | passed, with `SHEAF_PEER_LOST` |
| `recover_with_short_list` | passed. The old file is refused: "only 3 of 11 servers answer" |
| `moved_catalog`, `moved_catalog recover` | **failed**, by finding 9. `ls` and `recover` with the old file are refused. The failed saves left less to lose, so `moved_catalog_later` saves first, and nothing was lost |
| `outvoted 10 save` | flagged: with two of ten servers the save waited for the whole 100 s, and logged why. That is allowed. In `waiting_save` it gets `SHEAF_PEER_LOST` after the recovery. All earlier saves read back |

**Aggregators in the job, gathering and shared windows** (`gathering`). Servers were killed, paused and wiped under load, and ranks
were paused, also in mid-copy. Three runs had 4,284 calls and no problem, and the longest call took 13 s. Two had aggregators in
the job, and two forced gathering. Ranks were seen to map the windows. The stored layout was not inspected.

**Changes to tests**, which were read and not run.

- Weaker: `local/src/footprint.rs` subtracts the shared memory at the end from the peak. An earlier private peak can hide behind
  it, by up to 112 MiB a rank, in a first call. `a_crowded_node_stays_within_its_memory` measures in that way.
- Looser, with a reason: the `frames` fuzz target may take 18 MB instead of 16, since a frame's bulk grew from 2 to 16 MiB.
- Replaced: the pinned output of double parity, because the code is new. The new tests are stricter. That is allowed only before 0.3.
- Slightly narrower: the simulator counts an epoch as replaced only by a grant for the same nodes, which gathering needs.
- The rest of the simulator, chaos and the MPI-IO tests are as strict or stricter. The extra 256 MB for an aggregator in the job is
  the contract's. The `bystander` scenario has its eight jobs again.

## After the second check

By the authors, and not checked again by anyone else.

- **8.** Copies are no longer trimmed. A refused removal is better than two answers to one call. The test of the trimming went with it.
- **9.** A writer now takes one server's "fenced" as that server's refusal, and gives up only when more say so than parity covers.
- The weaker reading of a first call's peak in `footprint.rs` was [corrected later](footprint.md#how-to-measure-it).

Eight scenarios were then run again, unchanged. `moved_catalog`, with and without `recover`, `outvoted 3`, `joining`,
`joined_without_servers` and `gathering 0 gather 1 1` pass. In `trimmed_copy full` both survivors get `SHEAF_OK`; its summary
complains only that nothing was trimmed. `full_with_crashed_jobs 1000` **fails**: that is finding 6.

After [the rule of quorums](recovery.md#one-rule-quorums-that-intersect) and [a larger reserve](full-disk.md#the-servers-copies-of-the-catalog),
34 scenarios were run again, unchanged. `full_with_crashed_jobs 1000` now passes, and `outvoted 10 save` is refused. `moved_catalog` failed,
which was fixed, and twelve were then run once more. `trimmed_copy full` still complains only that nothing was trimmed.

## The third check

This was of the rule of quorums and of reconnecting, by someone who wrote neither. They touch promises 1, 2, 3, 7 and 8. The new
scenarios are in `quorums.py`. None of them cuts the network.

**10. A backup without files lost a saved checkpoint** (`unused_backup 3`). One of three servers is down during a save. Then a backup of
the catalog that has no files is put back, and one disk is lost. The emptied server and the one that was down verified that catalog,
and a recovery with all three present chose their history. The rule that allowed it now ends once the catalog knows of any durable copy.
**A backup from the cluster's first second still loses it** (`unused_backup 3 join 0`). Without the rule that is closed too, but then
seed 7481 of `jobs` has a save refused, after one server dies and the catalog restarts in a new cluster. The two cases look the same.
*Since [fixed](recovery.md#old-disks-in-a-small-cluster), by refusing both.*

**11. On three servers, an old disk and an old catalog lose checkpoints** (`rollbacks 3 4 old`), if they start with a server that missed the
saves. Reads gave older checkpoints as the newest. The authors knew of it, and the guarantees now say so. Four and ten servers passed.
*Since [fixed](recovery.md#old-disks-in-a-small-cluster).*

**12. A death has no outcome while a restarted catalog has no quorum** (`death 3 Written both`, `death 3 Decided both`). The catalog answers,
so promise 7 wants one in 30 s. The right one came when the servers returned. The guarantees now say so.
*Since [fixed](recovery.md#a-death-without-a-quorum) if the coordinator lives. In these two scenarios it does not.*

**13. A test hung** in 3 of 17 loaded runs: `a_draft_neither_believes_a_rolled_back_catalog...`. It waits for a line in its own thread's log.
`tracing` had cached that line as disabled for the whole process, as a debugger showed in all three. The test now has its own process.

| what passed | scenarios |
| --- | --- |
| the catalog restarts, with a server down, paused, emptied or old; no call may fail | `restarts` on 3, 4, 10 and 19 servers, the last with double parity |
| it is put back or lost, and recoveries are tried as servers return | `rollbacks` on 3, 4, 10 and 19 servers with an emptied disk, and on 4 and 10 with an old one |
| leaders are paused for 17 s each, with overlaps and resets | `outages`: all 12 saves succeeded |
| a rank is killed or stopped | `dead_ranks`, at most 22.4 s; `death` with only the servers down, or only a restart |
| as before | `storm` and `each_step` on both catalogs, `outvoted_under_load` on 3 and 10 servers |

Only `unused_backup 3`, `restarts 3 7`, `rollbacks 3 8`, `outvoted_under_load 3` and those on 19 servers were run after the fix of finding 10.

**Changes to tests**, which were read.

- Looser than need be: `excuse_by_rollback` accepts a lost job if more servers than parity covers, or all aggregators, were out at any
  moment of it. Only the lack of a quorum between its join and the rollback is a cause.
- Looser than need be: `check_time` rightly waits for a quorum after a commit, but also if that commit was durable before the quorum was lost.
  `death 3 Decided servers` checks that case.
- A gap: `lost-server` takes its number of ranks from the aggregators, so it could not run without them. No seed now times a lost server
  with aggregators in the job.
- A gap: the tests of quorums try every set, but leave out old disks in small clusters (finding 11) and the rule of finding 10.
- As strict or stricter: silence by node, cuts from the catalog in the simulator and in chaos, frames that have arrived, the peak before each
  window, the time of a pinned task's rival, and the changes in `rollback.rs`, `operating.rs` and `ledger.rs`.
- A writer's tolerance of "fenced" is safe. Each server still refuses by itself, and no checkpoint names what the others take.
