# One checker of recorded histories

There were four: `sheaf chaos`, `testing/check`, and those of the [fourth](review-4.md) and [fifth](review-5.md) reviews. The gate ran only the first.
The reviews' 202 files were not kept working: they named stamps and lock files that no longer exist. They are in the history, last at 3f5e5dc8.

| option | verdict |
| --- | --- |
| mend both, and run them in the gate | No. Most scenarios repeat a test, and each review has a rig and a judge of its own to maintain |
| make their scenarios part of `testing/check` | No. The gate's minute of that plays only a few scenarios, so most would again never run |
| a regression script for each scenario that nothing else has | Chosen |

Scenarios were matched to tests by reading. No bug was put back to compare what they catch.

## What moved

| scenario | script in `testing/regressions/` |
| --- | --- |
| `interrupted_recovery` | `servers/interrupted_recovery_loses_a_save` |
| `etcd_after_hiccup` | `servers/recovery_hangs_after_etcd_members_were_paused` |
| `frozen_member` | `servers/frozen_disk_of_an_etcd_member_stops_saves` |
| `one_full` | `servers/full_server_stops_a_recovery` |
| `many_files` on etcd | `servers/recovery_of_many_files_fails_on_etcd` |
| `overwrites_that_mpi_orders` | `stored/ordered_overwrite_of_a_collective_write_is_lost` |
| `dead_draft_fills_disk` | `stored/dead_draft_keeps_a_folder_full` |
| `paused_for_long` | `stored/long_pause_mixes_an_open_file` |
| `atomic`, `shared_pointer` | `stored/faults_break_atomic_mode_or_the_shared_pointer` |

The first four have one job where the review had five. It saves each checkpoint to a new file, so a later save cannot hide a lost one.
On ordinary paths the last uses ROMIO, since Open MPI's default tears atomic writes of 7-byte blocks without Sheaf too.

## What had a test already

| scenarios | tests |
| --- | --- |
| both `storm`s, `restarts`, `rollbacks`, `outvoted_under_load`, `each_step`, `servers`, `dead_ranks`, the fifth's `full` | `testing/check`, and the simulator's `recovery`, `partition` and `old-disk` |
| `one_commit_old`, `outvoted`, `waiting_save`, `unused_backup` | `e2e/rollback.rs`, `e2e/quorum.rs` |
| `joining`, `joined_without_servers` | `e2e/joining.rs` |
| `renumbered`, `weaker`, `moved_catalog`, `moved_catalog_later`, `recover_with_short_list`, `formats` | `e2e/old_files.rs`, `e2e/operating.rs` |
| `frozen`, `frozen_keeper` | `e2e/hung_disks.rs` |
| the fourth's `full`, `full_with_crashed_jobs`, `tight` | `e2e/full_disk.rs` |
| `stopped_ranks`, `gathering`, `outages`, `death` | `e2e/stalled_jobs.rs`, `e2e/gathering.rs`, `e2e/reconnecting.rs`, and the simulator's `paused-rank`, `outages` and `no-quorum` |
| `mpi`, `clobbering` | `test_local_files.py`, `test_endings.py`, `test_path_crashes.py`, `test_stored_crashes.py` |
| `calm`, `threads`, `tiny_pieces`, `many_pieces`, `overwritten_after_barrier`, `hidden_after_barrier`, `separate_opens`, `shared_draft` | `test_small_calls.py`, `test_rules.py`, `e2e/drafts.rs` |
| `stale_pages`, `failed_open`, `copied_over` | `test_paths.py` |
| `lost_write`, `stuck_lock` | `stored/failed_close_of_one_handle_is_committed_by_another`, `paths/sick_rank_keeps_the_jobs_lock` |

`doctored` and `without_layer` tested the checkers themselves, and `trimmed_copy` a mechanism that is gone.

## What the move found

`dead_draft_fills_disk` passed in the fifth review and failed at 3f5e5dc8, with interleaved pieces. The job waited 30 s to see that the other was dead,
freed its draft, and then gave up without trying again. Nobody had noticed, because nothing ran the scenario.
It was [fixed later](bugs/index-was-not-written-again.md). Making room after the check of the time limit, in `DraftAccess::retrying`, so that a try always follows, was not enough.
Several writes make room at once, and the guess is that one tries again while another is still deleting.

The script for `many_files` first failed, because redundancy was not back in 120 s. It had its data on a busy disk and asked for the status ten times a second.
With the review's tmpfs, and its look every two seconds, it holds within the same limit.
