# The fifth independent review: MPI-IO

Of commit d844a7a, by someone who wrote none of it, with a checker of its own, [since replaced](one-checker.md). It ran on one 32-core machine
at a load average of 60 to 170, with a debug build. Names in `code` such as `storm path` are arguments of `run.py`.

Jobs make random calls whose results the guides fix. The checker computes every image from the record, and compares each read, each size,
and each look at the file by another program. It caught all eleven doctored records, and it fails Open MPI's own MPI-IO (`without_layer`).

## What is promised

| promise | scenarios | result before the fixes |
| --- | --- | --- |
| a close that succeeds has committed all that was written, and that survives a lost server | `calm`, `storm`, `servers`, `failed_open` | **broken** (1, 5) |
| writes are seen after a barrier, and a collective write lies under later ones | `calm`, `threads` | **broken** (1) |
| unwritten bytes keep their values, and readers get whole images that are new enough | `storm`, `paused_for_long` | held, **but for** (2, 15) |
| a crash or a failed close leaves the previous file, also with `NC_CLOBBER` and `H5F_ACC_TRUNC` | `storm`, `clobbering`, `full` | held |
| all ranks get one result, and of two jobs the first to close wins | `storm`, `paused_for_long` | held |
| no call fails because a server, an aggregator or the catalog is killed or paused, or a disk is wiped | `servers` | held; the longest call took 4.8 s |
| `MPI_Finalize` commits only what was synced | `calm` | held |
| a job's separate opens share their writes | `separate_opens`, `shared_draft`, `lost_write` | held, **but for** (5, 7) |
| atomic mode, and the shared pointer | `atomic`, `shared_pointer` | held |
| a full disk gives `MPI_ERR_NO_SPACE`, and a dead job's draft is then freed | `full`, `dead_draft_fills_disk` | **broken** (6) |

Before the fixes there were 75 runs, with 1.35 million calls by ranks, 344 kills and 607 pauses.
Most scenarios ran on an ordinary path, a flat file, segments and a cluster. Some also ran with MPICH, with 66 ranks, and on CephFS.
Not tried: memory, power loss, network cuts, `sheaf mount`, Fortran, `external32`, and datatypes other than strided blocks.

## Findings

| | severity | what | after the fixes |
| --- | --- | --- | --- |
| 1 | high | On a cluster or in segments, with no fault, a write was undone by an older one, and the close succeeded (`overwritten_after_barrier`). After a barrier at `MPI_THREAD_MULTIPLE`, all ranks read older bytes (`hidden_after_barrier`) | fixed. After a barrier of only some ranks, reads are still old, which the guide now allows, [and so does MPI](#the-check-repeated-on-main) |
| 2 | medium | `cp` onto an open ordinary file gave a mixture of both, since the inode stays (`copied_over`) | fixed |
| 3 | low | In a folder, a draft's save that has lost a race tries eight epochs, for 4 s, before it learns that | not checked again |
| 4 | low | `sheaf export` of the newest checkpoint fails if a job closes twice meanwhile. Promise 3 allows that | fixed: no export was overtaken in the repeated check |
| 5 | high | If one open failed while another closed, every close succeeded and the writes were dropped (`failed_open`) | fixed |
| 6 | medium | A dead job's draft that filled the disk was freed only for a lone writer of large blocks | fixed |
| 7 | low | Later closes fail only once the open that lost a write has been closed (`lost_write`) | the guides now say so |
| 8 | low | With no descriptor left, a close on an ordinary path never returned | fixed, says its author |
| 9 | low | By the code: without a quorum, `follow_draft` and `start_draft` can show a commit that is not durable. 212c450 covers only `Ledger::open` | fixed, says its author |
| 10 | low | By the code: `write_queue.rs` times a write's wait behind reads too, so another job's restart cuts its depth to four | fixed, says its author |
| 15 | high | On ceph-fuse, a short read of a draft that has shrunk leaves zeros in one client's page cache. Later opens read them, and the next update copies them into the committed file (`stale_pages`). A direct read there is right | fixed |
| 16 | low | Since 8b13bc8, a job that another has beaten to the close can get `MPI_ERR_IO` in place of `MPI_ERR_FILE_IN_USE`, with "another rank could not release a lock" (`storm path 2 60 mpich`, once). By the code: the winner has removed the draft with its lock, and that counts as a stuck lock | fixed since, and not reproduced |
| 17 | medium | On CephFS a *collective* write of tiny pieces with gaps makes a request for each run too, though `docs/paths.md` offers it as the remedy. 20,000 pieces a rank, 640 KB in all, took 119 s, and 2,000 took 6 to 9 s (`many_pieces`). One such call passed the checker's limit of 150 s (`storm path 1 60`) | open. The guide now says so |
| 18 | low | If a rank can neither remove its lock nor write the state file, the others wait for ever, also once the file system works again (`stuck_lock twice`). One fault can cause both. Only [the journal](test-time.md) says so | fixed since. Its author ran the probe |

After most of the fixes 38 runs were made, and after the last 17 of those again. Only `stale_pages`, before its fix, and
`hidden_after_barrier segments halves` found anything. Numbers 11 to 14 were about tests and guides, and are in the next table.

## Changes to tests

"Undone" means that the simulator ran with the old strictness: 4,000 seeds, or 3,000 of `jobs`. As it is, both formats pass 4,000.

| change | verdict |
| --- | --- |
| `harm/restarts.rs` | **Promise 7 is narrowed**, for clusters without slack: after a power cut, one dead server of three stops all calls. Undone, 12 seeds fail. [The argument](recovery.md#old-disks-in-a-small-cluster) that nothing else is safe holds, the guarantees say so, and the excuse is no wider. It calls the product's own `have_heard_enough`, so it relies on the next row |
| `quorum/tests.rs` | Stricter: old disks count now, and the exception for new clusters is gone |
| f675c24, 42c3aaf, 212c450 | No fault found by reading, but for finding 9. `end_run` overwrites the last outcome, which is safe only because nobody else decides a call outside a folder |
| `CutFromNodes` and `Isolation` | Sound. The old fault stays, and counts for both ends as the guarantees say. Undone, no seed of either format fails; its author saw 2 in 10,000 |
| the wait of 22 minutes | The test was wrong. Undone, 19 seeds fail, and in all of them a clock is 700 s fast. Nothing now checks the ten minutes for right clocks |
| probe links and `private.*` | Looser, and within the contract. Undone, 7 and 54 seeds fail. A private link takes no space. A `.sheaf-probe` keeps a dead job's whole image until the next save in that directory |
| 600 s of lateness | It is the contract's figure. Undone, 33 seeds fail |
| the other changes to `check/folder.rs` and `harm/folder.rs` | Sound. f444f7c lets a full folder and a death excuse `SHEAF_UNAVAILABLE`, which the contract allows. Undone, no seed fails |
| `Harm::FileSystemClient` | **Looser than need be** (14). A client that is only paused, on any node, excuses `SHEAF_INVALID` and `SHEAF_UNAVAILABLE` from a join. A pause has since been made to excuse nothing |
| `SHEAF_INTERFACE=lo` | Sound. `interfaces.rs` tests the default choice, in namespaces of its own |
| 2.5 s on Gluster | Sound: it comes before a plain read only. The guide did not mention that cache (11), and now does |
| the same commit's test of a compacted log | It changed clients twice in place of 57 times, with no reason given. **Restored**, and it passes on Gluster and CephFS |
| `bad_folders.rs` | Two features were withdrawn in order to keep promises 2 and 3: `sheaf rm` far over a quota, and several ranks on a read-only folder. The contract asks for neither, and the tests assert the refusals |
| the mount and attributes | As strict or stricter. The mount's readers race with 100 smaller saves, of which one is kept |
| `overlapped.c`, in 7de4a26 | **Promise 2 was narrowed** (12): the test was changed to miss a short cut that hid another rank's bad argument. Its author has since taken the short cut back |
| the test of places on several nodes | **It could no longer fail** (13), since 4 MiB takes no place now. **Restored** with 16 MiB, and it passes |
| `FolderRules` | Cut from eight tests to one. All eight pass, in 56 s, so it hides nothing |
| the rest of MPI-IO's tests | Follow new features, and are as strict |
| `write_queue.rs` | It cannot hang or starve: both queues keep their order, a place is given back on every path, and the fence is checked after the wait. But see finding 10 |
| the size of arrays' metadata | Sound. The unit test follows the new encoding, and both limits measure the same bytes. No unit test has the new refusal |

## The check repeated on main

Of commit b77a680, by a second reviewer who wrote none of the code, with a debug build at a load average of 130 to 240. There were 95 runs,
with 1.13 million calls, 299 kills and 378 pauses, on all four kinds of store, and a few on CephFS or with MPICH. `results/` now has these.
**No byte was wrong that MPI or the guides promise, and no commit was lost.** The probes of findings 1, 2, 5, 6 and 15 pass, and all doctored
records are caught. Findings 3 and 8 to 10 have no probe, and were not checked. Besides `without_layer`, twelve summaries show problems:

| runs | why |
| --- | --- |
| `storm path 2 60 mpich` | finding 16 |
| `storm path 1 60` and `many_pieces path 20000`, on CephFS | finding 17. The second writes independently, and was ended after 150 s. That the first was slow and not stuck is inferred from the same pattern in `many_pieces` |
| `stuck_lock twice` | finding 18 |
| `lost_write`, four times | finding 7, unchanged. The probe still asks for the older promise. The file has nothing of the lost write |
| `hidden_after_barrier ... halves` and `overwrites_that_mpi_orders ... unordered`, twice each | what remains of finding 1. Even the writer reads the older bytes. The committed file is right |

| change | verdict |
| --- | --- |
| what remains of finding 1 | **Narrower than the guide was, and within MPI and the promises.** Outside atomic mode, MPI orders two ranks' overlapping writes only across a sync, a barrier and a sync. The promises do not order them. The neighbours that MPI does order all hold (`overwrites_that_mpi_orders`). That the older write can stay for good was seen only in the code |
| `path_model.c` | **The load was cut to fit a failure**, on CephFS only, and the journal says so. The failure is slowness, and the comparisons are as strict. But the cut covers collective calls too, and so hides finding 17, while the guide admits the limit only for independent ones. No call there now reaches the batch of 16,384 runs |
| `overlapped.c` | Stricter: the line of finding 12 is as it was, and atomic mode is new |
| `trap.c`, `shuffle.py`, `age()` | As strict. The old actions, the old seeds' draws and the default of an hour are unchanged, and only new tests use what was added |
| `scripts/cephfs` | Sound: it changes only how a client is started |
| the other changes since 3cf2274 | New tests and new names |
| 65b8e35 | Stricter: a paused client excuses no error. Read, and not run |
| 8b13bc8 | It changes no test, and adds none that forces the order. It ends the hang after one failure (`stuck_lock`), but leaves finding 18 and brings finding 16 |

`shared_pointer path` failed at first through a mistake in the probe: two ranks had drawn the same 100 bytes, and it took one's record for the other's.
It now takes the one that began first, and passes with the same seed, beyond that round. Replaying the seed's draws confirms the cause: in round 74, ranks 0 and 3 both draw 100 bytes at 21,783,644.

## The reviewer's own mistakes

- The load did not wait for a nonblocking call whose start had failed, so later waits got the wrong request. `storm path` was run again.
- The checker did not excuse `MPI_ERR_IO` from a wait after a rank of the same job had been killed. Two summaries from before the fixes show that.
- An export that is overtaken counted as a failure in the first four runs. It is now tried again, and counted (finding 4).
- Calls hung in three runs on CephFS, with clients that had detached themselves. That matches [a known fault of the script](mpiio-rules.md), and was not looked into.
