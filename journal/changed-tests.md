# The tests that were changed

Someone who wrote none of these changes compared each test at 5b18440 and in a later build with the contract. This was done by reading. Nothing was run.
That build and the changes named here were steps on the way to 2622b70, and are not in the history.
Most of the folder's checks were then [made strict again](folder-directories.md), and the end of [review 7](review-7.md) says which. The disks of `crawling` still
take their calls in order.

## A second reading of all changes since 0.3.0

A language model that wrote none of them read the diff of every test that 0.3.0 and the testers' scripts had, and judged it by the rules that have changed since.
It built nothing and ran nothing. The changes that only satisfy the linter keep their meaning.

These were **loosened without need**.

| test | what changed | rule | verdict |
| --- | --- | --- | --- |
| `few_tiny_pieces_make_a_whole_restart_read_twice`, `one_pause_makes_keepers_merge_pages_again_and_again` | They entered `open.txt`. They gave the same words for wrong bytes as for a slow restart, so their patterns excused both | none | **looser**, and now tightened. Wrong bytes have their own words |
| `restart` in `hdf5_endings.py`, and the three scripts that use it | It accepts the file whenever a refusal speaks of an error exit | an error exit after HDF5's close leaves doubt | **was looser** than the rule, and is now tightened. Each case says whether its restart is refused, and a missing or needless refusal fails it. Two cases are refused, and so is the export of `own.raw` before it is accepted |
| `leftovers` in `test_paths.py`, `listing` and `is_only_marked` in `paths/rig.py`, and their users | They allow a mark and its two kept versions in every case | a good end leaves the mark, and deletes no kept version | **was looser** than the rule, and is now tightened. Each user says whether it has a close that is not clean, and `leftovers` takes those files' names. All others must leave nothing |
| `descriptor_of_a_late_rank_misses_the_file_in_silence` | All 15 cases may leave a replaced version, although its author names one that needs to. They also still allow a refusal which, by its author, they no longer reach | a replaced version goes at the next commit | **was looser** than the rule. Now only that case may leave the version, and the one whose saves are all clean must leave nothing. **Still** no test demands that refusal, which is in `outdated.rs` |
| `replaced_version_goes_although_another_rank_fails`, `close_of_an_unfinished_save_destroys_the_last_one` | Their jobs write a part of a file, and now set `SHEAF_UPDATES` | such a close is in doubt | **had left the default settings**, and are restored. Their jobs write the whole file without `SHEAF_UPDATES`, and the same versions must stay and go |
| `many_small_files_break_a_servers_memory_limit` | It runs only by name, since its 80,000 saves can outlast the runner | none | **looser**. The gate never runs it |
| `fortran_saves_a_freed_result_that_the_allocator_keeps` in `open.txt` | Its pattern is in every failure that the script can report | none | **was too wide**, and is now tightened. The script exports both saves, and the pattern excuses only a report in which every entry is a save of wrong cells. A crash, a refused or wrong save of the variable, and a freed result that is saved with the right cells each fail the run |

These ask for less or for something else, because a rule demands it.

| test | what changed | rule | verdict |
| --- | --- | --- | --- |
| `save_of_several_opens_is_torn`, `ranks_that_save_in_turn_leave_a_mix`, `emptied_file_loses_its_previous_version` | A restart after a save's last close, or after an emptying, must now be refused. Accepting must give the save, or the earlier one must be kept | [closes are never added up](the-mark.md) | as strict |
| `core/src/provisional/tests.rs` | The tests of the sum gave way to tests of the mark. A file that is not in doubt must have the bytes of one close | the same | stricter |
| `save_that_begins_by_adding_a_field_gives_a_mix` | For a new file, the version to go back to may be a mix, if it is called only likely. An earlier job's save must come first | which versions are kept | **looser**, as the rule allows |
| `save_that_grows_its_own_jobs_file_passes_for_whole`, `saving.py` | They follow the refusal's new words and commands | the same | as strict |
| `partial_close_outlasts_its_job`, `pnetcdf_abort_removes_every_checkpoint`, `file_is_written_without_room_for_its_copy`, `is_tidy` in `paths/src/tests.rs` | A kept or replaced version outlasts the job, or an open | a good end | as strict. The scripts name what must stay |
| `test_clients.py` | HDF5's and PnetCDF's files keep three checkpoints. A file whose first close writes nothing keeps only its newest, where it kept two | which versions are kept | as strict, but that file keeps less |
| `close_undoes_what_a_user_cannot_repeat` | It sets `SHEAF_UPDATES`, since it is about rights | a partial close is in doubt | the same assertions |
| `delete_before_a_save_takes_every_checkpoint` | The deleted version must outlast a shorter save, and go at a whole one | a deleted file | as strict |
| `going_back_to_a_pinned_mix_restarts_from_it` | `SHEAF_KEEP` keeps the mix, and no pin may | no version in doubt is pinned | as strict |
| `unfinished_hdf5_file_stays_in_sight_in_every_store` | It accepts the program's own file after an error exit, since HDF5 is linked in | a guess may refuse | **looser**, as the rule allows |
| `ProvisionalCloses` in `test_path_crashes.py` | The old version must be readable until the rename | [the inode is judged](one-judge.md) | as strict |
| `library_and_export_read_a_provisional_mix` | A load of the mix by its number must be refused | the same judge, by number too | as strict |
| `stop_between_opens_passes_for_a_whole_save` | The restart reads the mix. Two whole saves must be kept | no rule can tell this history from a whole save | **looser**. It now tests a limit |
| `model_that_clears_its_path_first_loses_its_only_restart` | The last save is lost after `unlink` or a truncating `fopen` | that is the user's deletion | **looser**. It now tests a limit |
| `roots_edit_of_a_flat_file_destroys_the_checkpoint` | The edited checkpoint is lost, and so may be an edit whose time is set back. It must be called damaged | root can damage any byte | **looser**. It now tests a limit |
| `io_error_in_one_checkpoint_stops_the_others` | `EIO` must give `UNAVAILABLE`, and name the way back. It has one more case | [an error is no damage](deleting.md) | stricter |
| `spoil` in `e2e/resuming.rs` | It restores the file's time, as rot would | an edited image is never freed | the same assertions |
| `earlier_build_and_pins`, and a test in `folder/place.rs` | An earlier build's checkpoints expire only once they are unpinned. The test of the count went with the count | what has counted as pinned stays so | **looser** about expiry, as the rule demands |
| `earlier_build_misreads_this_ones_store` | An earlier build may say "damaged". It must export the right bytes, or ask for an upgrade | its wording is no bug | **looser** in words, and stricter in bytes |
| `e2e/comparing.rs` | A copy in `segments` must take another fill value. A flat one must still refuse it | fill values | as strict |
| `fortran_add_fields_that_only_loads_is_refused` | The load may be refused, if the advice mends the program | destinations that share memory are refused | **looser**, as the rule demands. The module cannot tell this model from one that loses a field |
| `refresh` in `copies.f90` | A static work array must be copied back, or the load must be refused | a load is exact, or refused | reversed. The guide had promised that no copy back is needed |
| `healthy_saves_do_not_fit_in_the_guides_room` | It had to hold in 0.3.0, and is now in `open.txt` as failing sometimes. Its developer saw [0.3.0 fail it too](placing-by-room.md), on a busy machine | an open bug's test is expected to fail | **looser**. Until that bug is fixed, the gate cannot tell if it gets worse |
| `golden.rs` | `file-grown`, `file-provisional` and `description-placed` are only decoded. New files hold what is written now | earlier builds must refuse | as strict |

These are as strict or stricter, and need no rule.

| test | what changed |
| --- | --- |
| `ranks_disagree_on_when_to_stop` | All survivors must fail in the same step |
| `h5py_close_after_an_exception_loses_the_previous_version` | The restart must be refused, and its command must bring the save back |
| `fortran_resume_mixes_two_checkpoints` | The model must never be handed the damaged checkpoint's cells |
| `larger_keep_lets_an_earlier_builds_archive_expire`, `directory_of_deleted_restarts_cannot_be_removed`, the tests in `records/set_aside.rs` and `signpost.rs` | They have more cases |
| the tests in `reclaim/silent.rs` | The waiting save now ends a dead attempt itself, after 31 s. The case that gives up after 34 s has the long lease that its name speaks of |
| `late_seeds.rs` | Its two seeds were expected to fail. Two scripted scenarios replace them, and must hold in 200 and 50 seeds. The old seeds are no longer named |
| the test in `netcdf/src/slabs.rs` | It went with the slabs. The windows that replace them have their own |
| `rotator.c` | A barrier lets rank 0 give its reason before another rank aborts |
| `open.txt` | Three scripts have left it, and must hold. Of its 28 new lines, 27 are for scripts that 0.3.0 did not have. Six of those show their bug only sometimes, so they may also pass |
| `regressions/run` | A script that hangs has a verdict of its own, which no pattern excuses |

## A second reading of all changes since 5ba9d2ef

A language model that wrote none of them read the diff of every test that 5ba9d2ef had, and judged it by the rules that have changed. Where this says "run", it used a build of c6736868.
It ran no Rust test and no simulation. Most changes follow a rule, or are as strict, and their sections say so. These are the others.

| test | what it found | now |
| --- | --- | --- |
| `flat_edit_that_sets_the_time_back_is_replaced` | It was deleted, but still fails when run: the owner may make the file writable, and row 36 has no exception for that | deleted after all. The rule for a flat file is that it is read-only, and row 36 now has the exception. This is **looser** for root, and after `chmod u+w` |
| `close_counts_the_quorum_in_the_list_of_its_open` | it waited for a count of zero, which status no longer gives while its file is open. It now waits for the remark that takes that zero's place. No second reader | the same moment |
| `rm_fails_beside_a_writer_that_takes_all_room` | its writer raced with `rm`, and under load lost 20 times in a row. A fault now takes the room before each call that needs any. No second reader | it must always show its bug |
| `a_rank_that_is_given_by_hand_is_for_one_process` | Its refusal went with the ancestors. Run with `SHEAF_RANK=0 SHEAF_SIZE=1` inherited, two ranks of `mpiexec` are each a job of one. 5ba9d2ef refused them | a new bug against row 87. `inherited_rank_and_size_make_each_process_a_job_of_one` holds on 5ba9d2ef, and is expected to fail |
| `restart_of_all_servers_leaves_no_room_for_a_save` | Its case with no server synced had lost its script | restored unchanged, as `restart_of_all_servers_before_any_sync_leaves_no_room` |
| `test_the_closes_of_separate_opens_count_once_for_keep` | `SHEAF_UPDATES` hid a change. Without it, one run of three kept 1 and 3, and not 1 and 2. Row 60 still held | a new test asks for row 60 without the setting. **Looser** in the last number, which may be 2 to 5 |
| `test_paths.py` | A name of 228 bytes, which must be left to MPI, had gone needlessly | restored, and passes |
| `test_a_job_that_was_given_up_for_dead_commits_nothing` | It ran `sheaf up` before its listing, although it loses no server | restored, and passes |
| `known.rs` | Two pinned seeds gave way to an excuse for any seed, in every scenario: a late call whose only aggregator crawls, by the fault log. It covers one seed, and one more in each 1,000 | **looser**, and no rule needs it. Not restored, since that bug is open and no simulator was at hand |
| `stuck-long-tasks` | Jobs that write 4,000 files get a quarter of the highest latency, since one rank reads those late | **looser** there, so that no test has a stuck target in that corner. Otherwise stricter |
| the recorded check | `SHEAF_UPDATES=*` keeps its assertions, but under faults it no longer runs MPI-IO as it is by default | **looser** until its judge knows provisional closes |
| the tests of launchers, [below](#with-a-fixed-order-of-launchers) | Nested launches that had to work must now be refused. Two cases that had to be refused must now join: MPICH in a step's first task, and `torchrun` beside a step in an unknown order | **looser**. That is the price of the fixed order, and no published rule asks for it |
| `late_abort_beside_a_writer_replaces_the_last_save` | It left `open.txt` by asking for a refusal in place of the earlier save, and row 143 was narrowed to match | **looser**. The wrong answer has gone, and the old promise is still not kept |
| `test_installed.py` | `symbols.txt` lost three functions that `sheaf.h` had declared for the Fortran module | **looser**: row 179 says that the C interface is only added to |

These changes had not been recorded.

| test | change | verdict |
| --- | --- | --- |
| `crates/paths/src/tests.rs` | its requests set `is_update`, as `SHEAF_UPDATES` does | the same assertions, for such files only |
| the simulator's `make_read_only`, `close_image` and `date_after` | they do nothing | only scripts check those three rules |
| the simulator's reads after faults in a folder | one rank reads a large file, where twelve did | stricter |
| `a_kept_arrangement_is_outdated_…` | a gap outdates it, and no longer a block that has moved | follows the fills |
| `hidden_srun_of_one_task_gets_the_outer_numbers` and the other scripts that have left `open.txt` | they must hold | stricter |
| `test_a_close_fails_if_…_is_removed`, `test_named_files.py` | they remove the hidden checkpoint, or the signpost, before they go on | as the rules demand |
| `scripts/test-all` | the scripts may run beside the simulator | the same limits, under more load |
| the recorded check's new `--long` | c68b741d gave each save one scenario at most, and took out the faults in a join | **lighter** than it began. Scenarios that pile up on one long save have no test |

## Fills, and what Python takes

| test | change | verdict |
| --- | --- | --- |
| `mistakes.py` | a view with gaps and the other byte order are no longer mistakes. `test_python.py` saves and loads both | another rule |
| the surveys of `inventory_tests.rs` | ranks no longer write the gaps, and survey one array only to name a missing cell. The tests ask that every cell be held or in exactly one gap, of one array and not two. `components.rs`, which checks the filled cells, is unchanged | the same claim, of what is left |

## Fortran's copies

| test | what changed | verdict |
| --- | --- | --- |
| `fortran_loads_into_a_freed_copy` | it asked that saves of a temporary be refused. They must now succeed, and hold the cells. A load must be refused unless the model keeps the cells, which it then checks | another rule |
| `moving` in `interface.f90` | likewise for a variable that `add_fields` frees, and for a local one. A layout that was kept from an earlier call is refused in other words | another rule |
| `every_type` and `metadata` in `interface.f90` | each added one static variable under two names, which is now refused. The second name has a variable of its own | the same checks |
| `components` in `interface.f90` | `cells(2:2)%q` has one cell, and flang takes it for contiguous. gfortran must still refuse it, and other compilers `cells(2:3)%q` | the same under gfortran |
| `mistakes.py` | `float16` can now be saved, so the type that is refused is `float128` | the same |
| `a_list_that_means_other_bytes_is_refused` | likewise its unknown type is `int4`, and no longer `bool` | the same |
| `test_installed.py` | the functions that only the Fortran module calls are declared there, and not in the header. Three of those have gone | see above |

## With provisional closes and deletes that wait

A language model has read these, and agrees but for the two that are named [above](#a-second-reading-of-all-changes-since-5ba9d2ef). It ran `close_of_an_unfinished_save_…`, `rival_undoes_…`,
`half_of_a_failed_close_…` and `only_hdf5s_bookkeeping_…` without `SHEAF_UPDATES`. None passed, and each has a close that the rule makes provisional.

| test | what changed | verdict |
| --- | --- | --- |
| `Updates` and its two subclasses in `test_path_crashes.py`, `FlatCrashes`, `next_job` in `test_paths.py`, `write` in `test_folder.py`, `close_of_an_unfinished_save_destroys_the_last_one`, `rival_undoes_a_close_in_place`, `pnetcdf_close_beside_a_newer_open_commits_nothing`, `pnetcdf_close_of_one_rank_commits_nothing`, `pnetcdf_close_forgets_its_second_handles_writes`, `half_of_a_failed_close_is_committed_later`, `only_hdf5s_bookkeeping_is_excused_at_its_close`, and the new `static_pnetcdf_abort_commits_without_a_pending_write` | their jobs write a part of a file, and then die, fail, or run beside another. They now set `SHEAF_UPDATES` | the same assertions. `ProvisionalCloses` and `ProvisionalFlatCrashes` kill such a close at each step without the setting |
| `test_the_closes_of_separate_opens_count_once_for_keep` | its closes at one moment set `SHEAF_UPDATES`. Without that, a late one may commit the same bytes again | the same assertions, for fewer programs |
| the recorded check | its MPI jobs set `SHEAF_UPDATES=*`, since its judge takes each close for a save | the same assertions. It does not exercise provisional closes |
| `left_by` in `hdf5_endings.py`, `close_of_a_second_hdf5_id_commits_half_a_save`, `librarys_own_sync_commits_half_a_save`, `only_hdf5s_bookkeeping_is_excused_at_its_close`, `small_integers_pass_for_hdf5s_bookkeeping`, `save_that_stops_before_its_first_value_is_committed` | a restart that is refused for an unfinished file removes that, and must then read the older save | as the rule demands. `job_that_ends_well_loses_its_hdf5_save` demands the refusal |
| `test_a_close_fails_if_the_checkpoint_that_had_its_writes_is_removed` | its job is killed after a delete, so the checkpoint must now be there | reversed, as the rule demands |
| `rivals_commit_hides_that_a_deleted_files_link_lacks_writes` | the rival opens the deleted file for writing only, since an open that may read is refused | the same assertions |

## Weaker, and not justified

**A draft may get `SHEAF_CORRUPT` if any checkpoint of its file was ever damaged** (`has_damage`, in `check/history/directories.rs`). Promise 10: damage
"costs only the checkpoints whose directories hold it". The excuse counts checkpoints that are not the draft's base, and those that expired rounds ago.
So an open, write or close that fails on a whole base passes for the rest of the seed. An equally strict check requires damage in the draft's base, or in a
file that the draft's own directory holds. A truncating open needs no bytes of its base. `folder-faults.md` says that `SHEAF_CORRUPT` "needs damage in that
very directory", which is not true of drafts.

**A save may get `SHEAF_CONFLICT` although no rival commits** (`follow_turns`, in `world/folder/watch.rs`). The contract gives that status when "the number is
not above the newest, or another job committed first", and to "a running save that was based on a removed one". There are three new cases.

- *After 2 s in the turn.* This is fair if whoever ends the turn goes on to commit. But the check asks neither that, nor who aborted the save. A save that is
  paused for 2 s may be aborted by a reader, a sweep, itself, or a rival that then fails. Promise 7 says that "one job's trouble does not hold up another's
  call", which is a reason to end the turn, but a rank counts as dead only after 20 s. An equally strict check requires that a rival commits, or that the
  base is removed. Otherwise the save must try again. If that is not wanted, the contract must name the case, and the check must require that another job's
  save or an `rm` was waiting.
- *A rival records the failure first.* A save that failed for lack of room or of rights is told that "another job changed" the file. The contract has
  `SHEAF_NO_SPACE` and `SHEAF_DENIED` for those. An equally strict check has no such excuse. The save can record its reason before it aborts itself.
- *`sheaf rm` ends it.* This is allowed where the save's base is removed. The check also lets it pass for a first save, which has no base, and for an `rm` that
  dies before it removes anything. Those two need a line in the contract.

**Purges under running jobs spare the description of a save whose outcome is not yet recorded** (`damage_a_checkpoint`, in `folder/people.rs`). No old test
purged anything, but this exemption hides what looks like a real failure. That description is in `FILE.sheaf/N/`, where promise 10 has no exception.
`Change::committed` takes an unreadable description for "not committed". So `settle` records a failure while directory N stays as the newest checkpoint.
Restarts then get `SHEAF_CORRUPT`, and the number cannot be tried again. Promise 2: "A failed attempt never becomes visible." A strict check has no such
exemption.

**After a purge under a save, any call may get `SHEAF_UNAVAILABLE`** (`Effect::Purged`, in `fault_log/folder.rs`). The purge is logged for the whole folder,
so for a while it also excuses reads, other jobs and other files. Promise 7: "One job's trouble does not hold up another's call." An equally strict check
excuses only the attempt whose file was taken.

**`NoTurn` must break `NoMixing`, and only in `flat`.** The bug is new in this round, but what was expected of it shrank twice: one change dropped `segments`,
and another changed the promise. The second is right, since a flat file is replaced "never by an older one". The first is not. The turn exists so that two
rivals do not both commit over one base, which promise 4 and "another job committed first" require. Nothing now shows that the simulator would notice that
in the default format. An equally strict check has `NoTurn` caught in `segments` too, if need be by a scripted race with one save paused between its look
at the base and its rename. `docs/promises.md` still lists `NoTurn` under promise 2.

**In `crawling`, disks take calls in order.** The first version was never committed, so this rests on the journal and on the comments. The old throttle could
starve a call without limit, and that is fairly called a hang. But the replacement has no overtaking at all, and real disks have some. The scenario says that
"a disk that finishes nothing for 4 s has hung", whereas a server times its *oldest* call. So a call that is refused because slow, working disks reorder
their queues now passes, against promise 7's "the call still succeeds". An equally strict scenario lets each call be overtaken a bounded number of times.
Also, `refusing.md` says that 2 of 500 seeds never end, and `seeds.rs` requires 500 to pass. That must be mended in the system, and not in the scenario.

## Weaker, but required or allowed by the contract

| change | why |
| --- | --- |
| `crawling` has stripes of 4 KiB, not 128 bytes | One write of an index took a disk about a minute, which no real stripe size gives. Promise 7: "A server whose disk hangs counts as paused", and "when too little is left to keep promise 1, the call is refused". The scenario must still reach a minute in which no task ends |
| In the simulator, a read may get `SHEAF_EXPIRED` if its checkpoint goes meanwhile | Promise 3: "the whole image or an error, also while N is being written, repaired or reclaimed". Promise 11 leaves those who only look no way to hold a checkpoint. That very checkpoint must have gone during the call, and each expiry is judged by itself |
| In chaos, a load of the newest may get `SHEAF_EXPIRED` | The same. It holds only in a folder, and only if `keep` later saves may exist. A new test shows that one save fewer, or a cluster of servers, still fails |
| Late writes may leave stray files in a checkpoint's directory, and a power cut may leave `turn/` | "A file system cannot refuse a replaced writer", which "can reach only files that no checkpoint names". The excuse is wider than its reason: it passes any file named after the root's first part, whoever made it, and `turn/` after any power cut in the seed. It should ask that the writer was dead or replaced |
| "Exactly `keep`" became "never expires early", and a count after one last save | Under promise 9 a commit and an expiry are separate renames, and under promise 10 "no damage makes Sheaf delete anything". No promise says how soon a checkpoint expires. But only one file is counted, once, so saves that often skip expiry would pass. A count whenever a job leaves without a fault would close that |
| A draft's revisions are not read back after a power cut | Promise 12: a close commits "nothing that a dead job wrote", and "until then the previous file stays whole". Closes are read back, and must be durable at the moment of success |
| Purges under running jobs spare the slots of outcomes | Promise 9: `DIR/.sheaf/` "may be deleted whenever no job runs". That is tested between rounds |

## As strict, or stricter

| change | verdict | why |
| --- | --- | --- |
| The model skips `TrustsStat` | as strict | The bug is new. It is in `InjectedBug::ALL`, so `seeds.rs` requires the simulator to catch it as a breach of promise 1, "a server whose disk no longer gives back what it stores confirms nothing" |
| `nor_is_such_a_commit_read_through_a_draft` | stricter | It still forbids an answer from a commit that may not be durable, and still requires the right one afterwards. It now requires an error where any wait passed, and on a second try too. Promise 7: "Once too few servers are left, the error comes within 60 s", and these calls commit nothing |
| Time limits and excuses on servers | stricter | A call that might fail had no limit, and now has 60 s. A slow server gave any call 240 s. It now gives a refusal nothing, and other calls only the time for which it was slow. A repaired loss excuses nothing, and a domain that still has a server counts as left. One thing is still looser than promise 7: the 60 s start again at each further fault during a shortage |
| `a_healthy_confirmation_reads_only_one_part` counts one more | as strict | The count is still exact, and still for one part. The added call is the read of a block that promise 1's "gives back what it stores" needs |
| `ls` in bursts of up to 8 commands | stricter | The 20 to 100 were there to compact a log that is gone. Listings, verifications and exports are now held against the model, and must not write (promise 11) |
| Chaos in a folder has 64 and 72 faults | stricter | That is still each kind once, with one more step. Every run must now show a conflict |
| `with_a_damaged_catalog` | stricter | There is no catalog to damage. `folder_damage.rs` removes and flips each file of each checkpoint, in both formats, and requires exactly promise 10's cost. The old layout may be refused, since promise 8 begins "from 0.3 on", and it must be left untouched |
| `damage_is_never_read` empties the directory | as strict | Promise 10: "A directory that is wholly gone counts as removed", which has its own test. The assertions are the same |
| Two tests of hangs block on `description` | as strict | They block a call that the command needs, as before, and the assertions are the same |
| The renamed test in `clients.rs` | as strict | The load is the same. It requires that checkpoint 1 has gone, where it required that of an entry in the log |

## The simulator

Someone who wrote none of the changes to `testing/sim` since f2a3dec compared them with the contract. Three were made stricter.

| change | verdict | why |
| --- | --- | --- |
| A draft that begins again after a sweep is judged by the first record of its last life | as strict | That is the draft which its owner is given. Its base must still have been the newest |
| A save that gets `SHEAF_CONFLICT` may wait for a quorum, if the catalog restarted after its commit was sent | as strict | Promise 7: ranks wait "for a quorum of servers when the call may have committed". It has 30 s once the quorum is back |
| A save to a draft may get `SHEAF_CONFLICT` although it revised the draft, if that was discarded under it | as strict | Promise 2: nothing of it becomes visible. The status must still follow from the request, and a later commit of the draft still fails the seed |
| Up to four jobs may finish a sweep | as strict | The contract names no number of jobs. Another runs only if the last was cut short, and nothing may be left in the end |
| An open may get `SHEAF_CONFLICT` if a lost write ended its job's draft during a close | was weaker | It excused every open of the round, whatever became of that close. Now another close must have succeeded during the open, or be in progress |
| `sheaf rm` may remove only what was committed before its first change | stricter | It could remove whatever was committed before it ended |
| `sheaf rm` may get `SHEAF_CONFLICT` | was weaker | Any change of the file excused it, its own removals too. Now a checkpoint must have been committed meanwhile, or the one to go back to must have gone |
| No write may reach an image that is marked as sealed | was weaker in one case | A write to a `DIR/FILE` without a mark was no longer looked at. Now it fails the seed too |
| `UnsharedErrors` must break `Progress`, and not `NoMixing` | as strict | The copy of the image now finds the lost bytes, so the save fails with no fault to excuse that. The comparison of the bytes is unchanged |
| `holds` runs all seeds, and has a list of expected failures | as strict | The seeds and their number are the same. A listed seed must break the very promise that it is listed for |
| `seeds.py` has lost seed 230099 of `jobs` | as strict | That bug is [open](bugs/crawling-server-draws-out-a-save.md), and has a script of its own that shows it in many seeds. The other 16 seeds and the verdict are the same |

The same reader changed `catches`, which is judged below. It stopped once eight seeds had broken any promise, so its verdict depended on the number of cores and on their load.
`NoReplication` first breaks `Recoverable` in seed 63, after 42 seeds that break others. It now goes on through the same range until a seed breaks the promise that is named.

## Tests that the fixes of bugs changed

Someone who wrote none of these changes compared each test with its state at f2a3dec, and each regression script with the one that first showed its bug.
The five scripts that the tables judge were run: each shows its bug at f2a3dec, and holds at 08556598. The Rust tests were only read.
Nine other files of the scripts differ only in where they find a module, or in that they are skipped without root. `trip.c` has one more verb.

### Made strict again

| test | what was lost | now |
| --- | --- | --- |
| `killed_copy_takes_room_unseen` | Its first form asks that 7 MiB be saved beside 4 on a disk of 10, and still fails. It fails in the same way with no killed job, on both builds: that is [the open bug](bugs/paths-no-room-for-two-versions.md), which has its own script. The new form allows a refusal there, but looked only at rank 0's close | Both ranks must be refused, and the job must end |
| `close_succeeds_after_a_read_lost_the_writes` | Its collective write became an independent one, since a collective write now meets the fault itself, and the first form says "missed" | Both kinds. After a failed write, the close must fail |
| `damaged_checkpoint_blocks_every_rewrite`; `damage_is_never_read` and `cut_short` in `testing/e2e` | They delete a flat `DIR/FILE` that they have cut, since it [looks edited](bugs/flat-users-file.md). So nothing was asked while it is there. The script's first form still fails: that rewrite succeeded at f2a3dec, and is now refused | The script first requires `SHEAF_CORRUPT` from a read, damage from `verify`, a refusal on all ranks that names `sheaf import`, and an unchanged file |
| The shared name server, in `test_paths.py` | The first job on such a server was protected, and is now [left to MPI](bugs/shared-name-server.md), so the old test fails. Promise 13 allows that with a notice. The old assertion remains for jobs with `SHEAF_EVERY_RANK=1` | The notice must say that the file is left to MPI |

### As strict, or stricter

| test | verdict | why |
| --- | --- | --- |
| `second_path_of_a_file_reads_old_bytes`, `new_file_gets_old_rights` | stricter | They gain cases and lose none. Their first forms hold |
| `trap.c`, `failed_open.c`, `test_path_crashes.py` | as strict | They follow the layer to the calls that take a directory. Rank 0's update is trapped at 47 steps, where it was 42, or 57 and 51 if the file keeps its inode |
| `path_writer.c` | as strict | A barrier fixes an order that was a race. The other order is a case of `file_written_in_place_counts_as_protected` |
| `a_mistake_comes_late` | stricter | Ranks waited for a collective call before rank 0 could start it, which MPI forbids, and had different outcomes. Now all must get the same error (promise 2). The file must still be unchanged. It fails at f2a3dec |
| `abort_together` | as strict | Without Sheaf, one of two ranks got `NC_ENOENT` in each of 100 aborts. One rank must still succeed, and the file must be gone. Other errors now count on every rank |
| `rot`, and `test_damage_is_not_inherited` | as strict | The same bytes change, and the time is put back, as with real rot. Edits have tests of their own |
| Going back, in `records.rs` | as strict | A removal that a save has overtaken is refused, where it took that save along. The status is still exact, and the record must be unchanged |
| The fuzz target `records` | as strict | A mangled value gets a right checksum, and so reaches the same rules as before. The checksum has a test of every bit |
| `catches` | as strict in what it claims | It passes more runs than it did, since the named promise need not be among the first eight breaches. But that number only ended the search. The range, the promise, the replay and the run without the bug are the same |
| `markers_make_the_disk_fail`, `many_opens.c`, `a_piece_over_four_gibibytes`, and tests that follow a changed signature | as strict | They gain a step of set-up, a mode or a lock. The assertions are the same |
| Tests of deferred writes, of calls made alone, and of a mark's sum | gone with their code | The model in `open_file/tests.rs` still compares every byte, and scripts check the outcomes from outside |

## The last changes

Someone who wrote none of them read the changes to `testing/sim`, `testing/e2e` and `bindings/mpiio/tests` from d35c4fa3 to b30e97d2.

| change | verdict | why |
| --- | --- | --- |
| In `closes`, one close may fail beside a killed member | was weaker | Promise 7 lets a call fail when a process of its job has died, with `SHEAF_PEER_LOST`. But that round was run as one with faults, so any error passed, `SHEAF_CORRUPT` too. It is now calm, and only `SHEAF_PEER_LOST` is added to its excuses. The next round must still succeed |
| The model skips names that begin with `answer-` | as strict | They are empty, and no record has such a name |
| `members_catch_up_with_a_commit_that_the_draft_has_no_note_of` counts only numbered files | as strict | A close now adds a question and an answer too. There must still be exactly one new record |
| `sheaf import` is given its input first, in five places | as strict | The contract says only that it "is the reverse" of `export FILE OUT`. The other order is now refused, and a test requires that |
| A job with `SHEAF_EVERY_RANK=1` on only some ranks has `SHEAF_LATENESS=20` | as strict | Such a rank cannot be told from a late one, which "gets 10 minutes", and that is a setting. The assertions are the same |
| The notice of a shared name server; `a_close_commits_nothing_beside_a_member_that_has_failed_untold` | stricter | They only add |

## Against failures by chance

These change only the set-up, for [these reasons](bugs/tests-that-failed-by-chance.md). Their author listed them.

| tests | change |
| --- | --- |
| `test_strangers.py`, `holds_a_place`, `Socket::all_of` | They skip a descriptor that has been closed, and read each table of sockets three times |
| All with Open MPI, in `bindings/mpiio/tests` and `testing/regressions` | Each launcher has its own `TMPDIR` |
| All with MPICH, in `bindings/mpiio/tests` | The launcher's input stays open until the test ends |
| All with a shared name server | Its port is bound from the moment that it is chosen |
| `test_a_launch_that_follows_a_killed_one_on_the_same_port` | Its ports are outside those of `sheaf up` |
| Both kits' `destroy`, `ClusterByHand.kill`, `stranger_locks_the_cluster`, `maintenance_server_with_old_file_stops_repair` | They wait for a killed process's last thread, and not for a fixed time |
| The scripts' `Cluster` | It sends no `SIGCONT` at its end. `sheaf down` kills paused processes too |
| `descendants`, `has_hub`, `flat_save_opens_what_was_closed`, `stranger_takes_the_turn_to_write`, `failed_close_is_committed_by_a_process_outside_it` | Their listings skip what vanishes |
| The scripts' `compiled` | Threads take turns |
| The scripts in `paths/` | The ranks append their lines to their file themselves. Killing a job waits for its ranks |
| `copied_in_checkpoint_is_inherited_unsynced`, and the two on ext4 without a journal | What the power cut has left is mounted from a new file |
| The end-to-end tests on a tmpfs | They have their own network namespace |
| `an_emptied_server_does_not_vouch_for_a_backup_that_has_no_files` | It copies the catalog only once that has paused |
| `a_process_keeps_its_turn_until_its_last_writer_is_done` | The name must be free within 10 s, since another test's child may have it for a moment |

## The review of the changes since 6562453

Someone who wrote none of them read every change to a test, kit or check, and ran the adapted scripts on the builds that had their bugs.

| change | verdict | why |
| --- | --- | --- |
| `open_beside_another_threads_close_fails` waited 220 s, and not 100 | weaker, and undone | The test was not wrong. A fix had slowed each of its 120 rounds by 0.5 s, since a new voucher slept that long before its first look. It now [looks early](bugs/new-voucher-slept-half-a-second.md) |
| The other changes [against failures by chance](#against-failures-by-chance) | as strict | They change the set-up, and no assertion |
| `rival_undoes_a_close_in_place`, `failed_copy_parts_links` | were weaker, now stricter | Only a descriptor or a reader still causes an early copy, so each was given one. But they dropped the cases without. The reviewer put those back. Both show their bugs on f2a3dec |
| `first_save_misses_a_read_through_an_older_handle`, `deleted_file_inherits_without_a_name_service`, `flat_image_that_could_not_be_marked_is_destroyed`, `test_path_crashes.py` | stricter | They only add cases or assertions. The three scripts show their bugs on 6562453 |
| `damage.rs` expects `catalog.m` | as strict | The list is still exact, and the file is in [the formats](../docs/formats.md) |
| `a_removal_that_has_found_no_file_does_not_abort_its_first_save` | as strict | It takes its turn as a save does, and asserts the same |
| Seed 21672 must pass | stricter | The checker is unchanged. The refusal's 62 s are within 60 only without the 7.6 s in which the job's slow node had no answer from the catalog, which promise 2 allows. The guide now says so |
| The check wants `NO_SPACE` from a stored file on a full disk | stricter | Any error passed before |
| The check takes an export's "replaced while it was read" for `EXPIRED` | as strict | That answer must now fit the file's history, as "removed while it was read" must |
| Two lines left "Where promise 7 is not yet kept" | right | 56 s is within 60, and in a folder "progress needs the file system to answer" |
| The line on hung disks joined that on six crawling jobs | right | It is one cause. The README named only the crawling, and now names both. Only the crawling has a test |

Of the 47 new scripts that must hold, 40 show their bugs on 6562453. Five show regressions that the [first fix for linked files](bugs/paths-crash-parts-links.md) caused.
`dead_jobs_sign_stops_saves` and `job_with_both_links_open_loses_a_write` failed on no build that was tried. All seven say that they are guards.

Two could fail by chance. `short_fault_of_the_folder_splits_the_join` now measures its fault of 9 s, and sets a case up again if the script woke so late that it
lasted 10, whatever the outcome was. `foreign_set_group_file_fails_each_close` is skipped on a kernel that does not protect hard links, where it said `missed`.

## The review of the changes since fae4cb87

Someone else again read every later change to a test, kit or check up to 2990194d, the edits of the review above included. The Rust tests were only read. None is weaker.

| change | verdict | why |
| --- | --- | --- |
| [The stricter checks](strict-checks.md) of `testing/sim` | stricter | Fewer faults count as the one loss, and no deadline is later than it was. What a removal excuses applies only in the new `removed-closes` |
| Under faults a close may get `SHEAF_CONFLICT` beside a rival, or `SHEAF_CORRUPT` for a draft after a loss of power everywhere | stricter | Every error passed under faults before. Calm rounds gain no excuse |
| `closes` reads a file that gives `SHEAF_EXPIRED` as empty | as strict | Every close has a write, which the empty file then lacks |
| `path_model.c` | stricter, and as strict on CephFS | There it excuses just the bytes and counts that it did before |
| The drill that keeps servers away | stricter | It only adds, and waits for events. The refusal is due after 24 s of the 60 |
| The model skips `InheritsUnread` | as strict | That injected bug is new, and the simulator must catch it |
| `short_fault_of_the_folder_splits_the_join` sets a case up again | as strict | Only the fault's measured length decides that, and never the outcome |
| `foreign_set_group_file_fails_each_close` may be skipped | as strict | It is skipped only where its bug cannot show |
| `rival_undoes_a_close_in_place`, `failed_copy_parts_links`, `open_beside_another_threads_close_fails` | stricter | They have their cases and their limit back. The last took 46 s of its 100 on a busy machine, and 84 s on 6562453 |
| `first_save_misses_a_read_through_an_older_handle` counts notes in subdirectories | as strict | The limit is the same, and `reads_list_the_notes_of_all_jobs` requires the pattern to find notes |
| `new_name`, the two scripts that take a setting, `flat_name.rs`, and a removal's turn in `changes.rs` | as strict | They change the set-up, or only add |

These scripts differ in substance from the testers' first forms.

| script | difference |
| --- | --- |
| `other_name_lacks_writes_after_a_deletion` | Its third case is open, as `name_made_anew_fails_the_old_handles_close` |
| `container_gives_the_work_directory_to_a_subordinate_user` | The guest's save was only its set-up. It may now be refused, with advice, if the folder does not pass on its group. The owner must still be able to save |
| `verify_of_a_sparse_flat_file_crawls` | It counts the bytes that are read, and not seconds. With the bug they are four times its limit |
| `etcd_member_replaced_at_another_address_stops_the_catalog` | It has no control, and also requires the new member to count |
| Four scripts of MPI-IO that wait for a hang | They wait 60 s, and not 10 to 20. No promise sets those times |

The reviewer changed the set-up of three new scripts against failures by chance. `overlap.c` has a barrier after its open, and `close_commits_its_own_rotted_writes` skips an object that vanishes.
Both still show their bugs. `verify_of_a_sparse_flat_file_crawls` is skipped on a kernel that does not count reads. Repeating a fourth found [a bug](bugs/missed-expiry-is-tried-once.md).

A third reader checked the last ones. `damaged_copy_passes_for_a_torn_one` now follows the guide after `sheaf recover` has refused, which gives up one server's newer objects.
It is as strict for the other three, and still shows its bug on 6562453. The changes to the set-up of `overlap.c`, `close_commits_its_own_rotted_writes` and
`verify_of_a_sparse_flat_file_crawls` touch no assertion.

`static_pnetcdf_close_hangs_if_one_ranks_handle_fails` asked only that both closes end. It now asks for an error on both, and also has the case of a rival. It shares
`pnetcdf_closes` with the script for a shared PnetCDF, whose checks are the same as before. That had raised its limit for a hang from 20 s to 60 s, which a second reader found. Its old case
and control are back as they were, with 20 s from the launch. Only the added checks wait 60 s, as those of the other script do.

`close_fails_after_a_repeated_write_beside_a_shared_one` has gained cases, and a previous file. What is left of its bug is in `close_fails_after_a_repeated_write_beside_a_nonblocking_collective`.
That change had also dropped its case of a new file and its control without the layer, and had raised its wait from 40 s to 120 s. All three are as before again.

`full_heap_aborts_the_job` showed its bug in 2 of 585 runs. It now has a case that shows what is left of that every time. Its old case holds, but could not fail the run
beside an open one. So that is now `full_heap_aborts_one_nonblocking_call`, unchanged, and must pass.

## Tests of claims and turns

| test | change |
| --- | --- |
| `few_changes_are_followed_by_a_claim_however_many_callers_starve` | The limit is the same. It now counts the claims that the stored record admits, since that is what limits them |
| `a_caller_claims_only_after_losing_often_and_for_long` | Each loss has a new index, as it has in a catalog. The limits are the same |
| `a_job_keeps_its_only_turn_against_a_large_call` | It required the bug that `six_crawling_jobs_hold_up_no_large_call` shows, so that calls cannot end each other's tasks for ever. Two tests now require that directly: seven calls that do not crawl end no task, and seven that crawl end one |
## Limits on the waits of the MPI-IO tests

A test on CephFS waited for ever for a rank that [had hung](bugs/paths-race-for-a-note-hung-ceph-fuse.md). Every wait for a job's line or for its end now has the
limit that the other waits had, 300 s. The test then fails with the state of the job's processes, and replaces the mounts. `make test-paths-ceph` as a whole
has an hour. No assertion has changed.

## A second handle that was not always late

`the_second_is_too_late`, in `clients/handles.c`, let the other job commit as soon as rank 0 had written. The other half of the ranks could open its handle after that,
and its close then rightly succeeded: 4 of 28 runs failed so on a busy machine. The ranks now meet first. No assertion has changed.

## A test of a fix that was undone

`folder/outrun_save_succeeds_beside_its_rival` came and went with [the attempt to take a save back](bugs/hidden-rivals-both-committed.md). It staged the race of
`container_hides_the_outer_store`, which is open again, with a `mv` in the place of the hidden job.
## Swaps after a hundred aggregators have died

`dead-aggregators` allowed 50 swaps from the deaths to the end of the save. In seed 3100134 one task was done very early, so all the rest looked slow and were raced.
The 83 races ended one by one over 2.7 s, and each loser needs a fence: 59 swaps in all, with one batch on its way at a time, as it should be.
A swap that was applied, and fenced only grants that were made after the deaths, is now left out. For all others, defeated ones too, the limit has gone down from 50 to 25.
Those that are left out must be fewer than the 100 tasks. So the total may now be 124, and only the limit of 25 guards the batching.

## Frames of a node that has lost power

They [no longer wait](bugs/simulated-node-spoke-after-losing-power.md) until its power is back. No assertion has changed.

## Tests of the chores, which were undone

`paths/fault_in_a_close_leaves_a_ghost_handle` is unchanged, and [open again](bugs/paths-ghost-handle.md). The control of `paths/failed_close_of_a_cut_off_rank_is_committed_by_another`
held only through the chores. It is now a second case of the verdict, so the script passes on the same condition as before.

## A save in the pause of a copy back

`paths/repeated_copy_back_undoes_a_later_save` required that the rival's save succeeds. The copy back now [holds a lock](bugs/paths-copy-back-undid-a-save.md), which refuses it.
The script makes its old demands with the locks taken away. With locks it also demands that the rival is refused, and that both names have the first job's save.

## The simulator's count of kept checkpoints

`check_kept` leaves out a checkpoint for which a job has [noted rot](bugs/rotten-checkpoint-counts-towards-keep.md), as it does one that has lost a file. Rot without a note counts as before, and so does a note without rot.
`.sheaf/damaged` is among what a folder may hold. `folder/rotten_checkpoint_counts_towards_keep` is unchanged, and holds.

## Reads after going back, in the recorded check

The judge allows a read to be refused once more than `parity` servers have been lost since its checkpoint's save began. It took the last confirmed save for that checkpoint, even if `rm --after` had removed it.
In seed 270401 on `etcd-in-job`, a disk failed 2.1 s before checkpoint 1 was confirmed to its ranks, 2 was saved and removed, and a second server was killed. Three refused reads of 1 were judged as reads of 2, with one loss.
A server that is lost after it has confirmed its parts counts as the one loss. The record does not show when this one confirmed, but it noticed its disk within 0.1 s and confirms nothing after that.

`History.oldest_readable` now passes over a save only if some order of the recorded calls has removed it before the read ends. `judges_going_back`, in the self-test, has that case,
and three that must still be blamed: the disk fails before save 1, nothing is removed, or the removal comes after the read. In the twelve records of that day, only those three reads' verdicts change.
## HDF5's endings

The steps of `stored/hdf5_job_that_exits_with_an_error_commits_half_a_save` have moved to `hdf5_endings.py`, which three more scripts share. Its cases, control and verdict are the same.

Checked by someone who did not write it: it is as strict as the promises. The twelve records, judged both ways, differ only in calls 391, 404 and 424, and the logs show that those read checkpoint 1.
The read is still blamed if 2 or later numbers are saved after going back, if going back removes nothing or is refused, and if the read names a number that was saved anew.
The account of the three calls fits the record, but the record does not prove it: the disk failed 4.5 s into a save of 6.6 s, and that the server had confirmed by then rests on the code, and on that job's log showing no refusal.
The judge has always counted a server that fails at any time during a save as that save's loss, so it would miss one that confirms with a disk that has just failed.

## A wait that outlasted a recovery, and a range of ports

Someone who wrote none of these changes checked them.

| change | verdict | why |
| --- | --- | --- |
| `servers/doubt_outlasts_recover_without` leaves out objects that are set aside | was weaker in one point, now as strict | The old script was wrong: it took `aside.*.sealed` for objects that were not freed, though the guide says that such a server sets them aside. Every other object must still go within the same 45 s, now with those of one more save, and nothing may be set aside later. But it excused what any server had set aside by then. The reviewer limited that to the two that doubted. Without the command (`never`) it shows the bug. That and `near` replace its control, which no run used |
| The kit's `slow_relay` closes a connection whose far end is down | as strict | Its thread died before, and the relay with it. No assertion or delay has changed |
| `listening_anywhere_keeps_to_the_clusters_network_and_ports` takes its range below the kernel's | as strict | It still wants a refusal for one taken port, and 20 listeners among 51 ports of which one is taken. It now checks their host too. No other test names those ports. This one was only read |

## The tests that the rules against losses changed

Each was read, and most were run, by someone who had not changed it.

### Recovery, and the simulator

| test | removed or rewritten, and why | what checks it now | verdict of the second reader |
| --- | --- | --- | --- |
| `servers/added_servers_turn_a_doubt_into_a_backup` | rewritten: it demanded that nothing be set aside, and promise 8 now demands that of two servers | exactly those two set aside, and a purge frees it | called for, and as strict |
| `servers/doubt_spans_two_outages` | rewritten: three unbroken servers of seven are no quorum | exactly the other four set aside, and the first save is gone after a purge | called for, and as strict |
| `servers/doubt_outlasts_recover_without` | rewritten: all servers now set aside at `--without`. The argument `never` staged a stored doubt | nothing more is set aside after that command, and later saves are freed | called for |
| `servers/retired_servers_that_start_late_pass_for_lost` | rewritten: it waited for `doubt.*` to go | the same verdict | as strict |
| `servers/restored_servers_are_wiped_by_the_newer_catalog`, `some_restored_servers_delete_their_backup` | rewritten: their controls demanded that one server's backup be deleted | each of its objects must be aside | called for, and stricter. `loss_beyond_parity_makes_healthy_servers_set_aside` checks that an old disk is still reclaimed |
| `servers/recover_deletes_a_backup_from_before_a_server_was_added`, `recover_drops_a_save_that_one_server_confirmed`, `recover_ends_a_restored_servers_doubt`, and the two `..._beside_a_server_that_was_left_out` | rewritten: `recover` may now refuse | they take the `--without` that it names, with the same verdicts | called for, and as strict |
| e2e `quorum::servers_that_were_given_up_set_aside_what_only_they_had` | rewritten: its last recovery sets aside too | it purges, reads again, and then expects nothing aside | called for, and as strict |
| unit tests of the server's `gaps.rs`, `restored.rs` and `replaced.rs` | removed with their mechanisms | `crates/server/tests/server/aside.rs`, `crates/core/src/numbers.rs` | called for. Two cases were missing, and both deleted objects: they are fixed and added |
| the operators of the simulator and of the recorded check | rewritten: they answer a refusal, and purge | the history's checks, and nothing may stay aside | called for. The simulator purged before it looked for leftovers, and a purge reclaims. Tightened: it looks before and after |
| the simulator's `EXPECTED_FAILURES` | removed: both bugs are fixed | no seed may fail; the scenarios `short-stall` and `dead-and-crawling` | stricter |
| `simulator/crawling_server_draws_out_a_save` | removed | the same scenario in `testing/sim/tests/seeds.rs`, on 300 seeds where it had 100 | stricter |
| `simulator/seeds` | removed: its seeds have been other runs since f2a3dec | the sweeps of the same scenarios | acceptable |
| the simulator's time limit for a commit that a restored catalog has forgotten | rewritten: it may wait for a quorum, as a conflict may | the limit runs from when a quorum is back, and only if the fault log shows that the catalog may have lost the commit | called for by promise 2 |
| the simulator's `recovery` scenarios | rewritten: the operator recovers again while jobs wait | the same checks | it would have hidden a needless report of an outdated catalog. Tightened: only if a server was out |
| unit tests of `crates/core/src/retry.rs` | rewritten for the new clock | `crates/core/src/retry/tests.rs` | the times are still exact, and within 60 s. Two cases had been dropped, and are restored in `crates/coordinator/src/retry.rs` |
| `servers/going_back_deletes_the_only_whole_checkpoint` | rewritten: under load, maintenance repaired one server's part before the script had spoiled the next | the servers are paused meanwhile. The verdict is the same | as strict |
| the simulator's `late-retirement` | widened: half of its seeds are closes, and it has twice as many | 98 of 200 seeds fail without the close's second commit | stricter |

### Folders and Lustre

| test | removed or rewritten, and why | what checks it now | verdict of the second reader |
| --- | --- | --- | --- |
| folder/flat_file_is_torn_in_a_backup_from_another_machine | rewritten: copies are promised only of `FILE.sheaf/N/` | the same backup; each N in it is whole or `CORRUPT`, and the original is unharmed | called for by the limit, and asserts all of it |
| folder/flat_file_put_there_is_destroyed_without_an_exchange | rewritten: a limit | a file that comes a step earlier survives; within the rename the save is whole | called for; the earlier step is a new check |
| interfaces/shared_file_changes_its_group_in_a_user_namespace | rewritten: a limit | owner and mode are kept, and the group is the file's or its directory's | called for; the script for a private file keeps its old assertion |
| folder/rot_that_a_job_has_met_pushes_out_a_good_checkpoint | rewritten: `verify` may leave a note | the note must be there, nothing else may change, and it is deleted before the job's own is tested | as strict, except that it cannot tell a note of `export`'s from `verify`'s. The recorded check can |
| testing/check `damaged_copy` | rewritten: the same | `ls` and `export` may change nothing, and `verify` only `.sheaf/damaged`. Victims are drawn from numbered directories | as strict |
| the simulator's rule for onlookers | rewritten: the same | only `verify`, and the driver that verifies copies, may make `.sheaf/damaged` and its notes | as strict for every other command and call |
| the simulator's `check_kept` | rewritten: a changed image does not count towards `keep` | it leaves out images that a person has edited or touched | weaker than the contract, since a touch changes no image. It cannot be exact, as a touch may come within a commit. folder/touched_flat_images_never_expire now has the exact check, and found that such images never expired |
| the simulator's directories of a guest | model changed | they take the folder's mode, as in `guest.rs` | true to the real code, which e2e `other_users` checks; no assertion changed |
| the simulator's purges and deletions, and its watch on names | ported: the work has moved | `.work` is purged and deleted too, with or without `.sheaf` | stricter |
| folder/dead_jobs_sign_stops_saves; `kept` in trap.py; e2e each_checkpoint_in_a_copy_of_a_running_job... | rewritten: `.work` lies in `FILE.sheaf`, and goes in the background | only checkpoints are left once the job has left; the others skip that one name | called for by promise 9 |
| folder/flat_file_is_torn_in_a_backup, ..._that_leaves_no_trace, flat_image_that_a_backup_has_read_is_not_published, flat_image_beside_older_list_of_arrays, flat_file_stays_old_after_killed_rm, slow_objects.c; interfaces/colleagues_checkpoint_is_readable_in_the_trash, container_opens_a_closed_directorys_save_to_another_team, expired_checkpoint_of_a_closed_directory_is_readable, planted_turn_replaces_owners_file, stranger_who_made_the_work_directory_swaps_an_image; e2e a_file_in_the_place_of_the_turn... | paths ported | the same assertions | as strict |
| interfaces/planted_turn_replaces_owners_checkpoint, stranger_replaces_a_flat_file_..., strangers_image_replaces_..., both strangers_turn_stops_..., turn_above.py | set-up ported to `digest_of` | the same plantings and assertions | as strict. They now guard only the place where earlier versions kept a turn. The last two scripts of the row above guard the new one |

### Ordinary paths

| test | removed or rewritten, and why | what checks it now | verdict of the second reader |
| --- | --- | --- | --- |
| copy_back_meets_a_save_by_the_other_name, copy_back_without_locks_undoes_a_save_by_some_ranks, repeated_copy_back_undoes_a_later_save, save_just_after_a_copy_backs_mark_is_undone, three slow_copy_back_*, two_copies_back_meet | removed: they staged the copy back | slow_close_undoes_a_save_by_the_other_name | right. It is held at every write and sync of the close, and allows no refusal |
| crash_in_the_copy_back_parts_links, exit_cuts_a_late_copy_back, three *_in_the_copy_back_tears_the_other_name, fault_in_a_restart_empties_the_other_name | removed: the same | `UpdatesThatKeepTheInode`, with a kill and a fault at each step | right. Each trial demands one inode under both names |
| rivals_commit_hides_that_a_deleted_files_link_lacks_writes | removed: that close no longer looks at the name | the same name | its replacement had no rival job. Restored without the hold, and the bytes are now due even if the close fails |
| reader_of_a_linked_file_sees_a_draft and _a_mix, reader_mixes_in_a_save_by_the_other_name, reader_that_outlasts_a_save_sees_a_rivals, slow_read_mixes_in_a_rivals_save | removed: such readers "fare as without Sheaf" | reader_of_a_linked_file_differs_from_plain_mpi | right. All five had two links |
| close_undoes_a_chgrp | removed: a listed limit | close_fails_after_a_chgrp | right. Its case with a descriptor is kept |
| crash_beside_a_reader_changes_the_owner, crash_changes_owner_and_parts_links, restart_by_some_ranks_leaves_links_parted, restart_undoes_a_change_of_rights, descriptor_tears_the_previous_file, descriptor_of_a_second_link_tears_the_file, failed_close_shows_under_a_second_link, fault_around_the_record_misleads_the_next_save | rewritten: in place | the same checks, after the printed command | as strict, and they demand the refusal of readers and writers |
| restart_undoes_a_save_by_the_other_name, idle_job_fails_a_save | rewritten: another job's open fails beside a copy | the refusal, and the same bytes | right |
| reader_is_left_on_a_failed_save, reader_keeps_a_failed_save_after_the_retry, both retry_beside_a_reader_* | rewritten: nothing is brought back from a failed draft | errors on that draft, and plain MPI's bytes in place | right. A retry in place keeps the failed save's bytes that it does not overwrite, as without Sheaf |
| close_during_a_copy_is_lost, rival_undoes_a_close_in_place, passing_fault_tears_the_file, failed_copy_parts_links, restart_changes_the_draft_that_it_reads, close_fails_after_an_attribute_and_an_fchmod, pnetcdf_close_in_place_hides_a_lost_write | set-up moved: the held call was the stand-in's, or the fault is now mended | the same verdicts | as strict |
| outage_after_the_rename_leaves_the_new_file, failed_close_that_can_leave_no_note_is_committed_by_another, dead_name_server_aborts_mpi_init, every_rank_setting_ends_a_job_without_a_name_service, full_heap_aborts_the_job, interfaces/close_in_a_container_changes_the_group | rewritten: limits | what the contract says of each | right. Each has a row under "What no design can give" |
| test_path_crashes.py, test_paths.py, first_access.c, path_handles.c, unit tests of crates/paths | rewritten in part: the previous bytes are in the copy | the same bytes, of the copy, and the order of syncs | as strict |
| descriptor_of_a_late_rank_misses_the_file_in_silence | rewritten by the second reader: it accepted a notice beside lost writes | 15 orders under two MPIs, against plain MPI | stricter |

### HDF5, names and arrays

| test | removed or rewritten, and why | what checks it now | verdict of the second reader |
| --- | --- | --- | --- |
| `e2e/arrays.rs`, `one_rank_that_is_wrong…`; `bindings/tests/mistakes.py` | one case is for loads only, since a rank may save an array that the others omit | the same tests, and `components.rs` | called for. The load is checked as before |
| `e2e/metadata.rs`, mistakes | an extra attribute became conflicting units, and empty metadata is gone, since a rank lists only what it has | the same test, and `components.rs` | called for, and as strict |
| `blocks.rs`, `ranks_agree_on_the_replicated_arrays…` | removed with the digest that it tested | `an_array_that_is_replicated_on_some_ranks_only_is_refused_and_not_left_out` | right |
| `folder/two_runs_of_one_name_mix` | rewritten, since ranks numbered by hand are a limit | `folder/ranks_numbered_by_hand_with_one_name_are_one_run`, `interfaces/two_launches_of_one_name_mix` | called for. They check both halves of the limit, and the bytes |
| `interfaces/fortran_component_passed_on_saves_garbage` | rewritten, since a compiler's temporary is a limit | `interfaces/fortran_layout_saves_what_outlives_it` | called for. It checks both of the guide's ways |
| `folder/mount_takes_a_file_for_absent_that_a_job_finds`; `os/folder/tests.rs`, two tests of links | a link on the way is `SHEAF_INVALID` | the same tests | called for. The two match a longer message |
| `directories.rs`, `a_flat_file_that_was_copied_alone…` | the read gets `SHEAF_CONFLICT` | the same test | called for, and stricter |
| `launcher.rs`, `a_requeued_job…` | the launch's name is added to `SHEAF_JOB` | the same test | called for. The two names still differ |
| `c_program.rs`, `survivors_learn…` | its set-up unsets `SHEAF_LAUNCH` | the same test | needed, or no name would be used again |
| `folder_access.rs`, `only_the_run_gets_through…` | its set-up waits for publishing to end | the same test | no check is weaker |
| `stored/hdf5_write_that_no_message_follows_comes_late` | the ranks meet through files, since it raced without Sheaf too | the same script | right: the promise is for a write that has returned. It still makes no MPI call, and has a further control |
| `test_local_files.LocalFiles.test_hdf5` | `MPI_Finalize` commits no unflushed file | the same test, on `out.incomplete` | called for, and as strict |

### The kit, the file system's crate, and the data path

| test | removed or rewritten, and why | what checks it now | verdict of the second reader |
| --- | --- | --- | --- |
| `check/history.py` | rewritten: it forgot a checkpoint whose removal had met errors, and called a right read of it wrong | it remembers one more for each save amid a folder's errors | called for. Such a read must still have that checkpoint's bytes, and what may be `EXPIRED` is unchanged. Looser only in how long an expired checkpoint may linger after errors |
| `may_not_fire` in `container_hides_a_save_that_dies_in_its_commit` and `slow_close_undoes_a_save_by_the_other_name` | a fault is excused from the new rule that it must fire | the same verdicts | as strict. On 3f5e5dc8 the excused faults fire, and both show their bug |
| the same in `flat_image_moved_back_is_destroyed_after_one_error_in_going_back`, `rival_undoes_a_close_in_place`, `former_member_writes_into_a_private_file` and `stranger_takes_the_turn_to_write` | the same | the same verdicts | as strict. Each still requires another hit, pause or trap that shows that it was staged |
| the same in `failed_save_stays_if_its_withdrawal_is_cut_short`, `withdrawn_save_stays_as_the_flat_file` and `stranger_who_made_the_work_directory_swaps_an_image` | the same | the same verdicts | as strict, by reading. They now only guard against the old design's return. The last passes on any refusal of the first save |
| `folder/rm_says_no_file_and_removes_a_saved_checkpoint` | rewritten: its fault no longer fired | it holds each of the command's 26 calls in turn | the same verdict at more moments. It holds on 3f5e5dc8 too, at 510 calls. It was not run on f2a3dec, which has the bug |
| `kit/fs_shim.c` | rewritten: it spares all of MPI's own reads, writes, truncates and stats | the same faults, on more of Sheaf's calls, and each must now fire | as strict for Sheaf's calls. MPI's own are left to `paths/trip.c`. It knows Sheaf by the name of its library or program |
| the store's `tidying.rs` | its double forwards every call | the same assertions | stricter |
| the simulator's `privacy` (new) | narrowed after a failure: it leaves out a draft's marker, the copy of the old list of arrays, and the reserve | all else that a save or a draft makes | as strict as the guide, which promises privacy by a closed directory. The marker is excused only while it is empty. A list that was closed with `chmod` can be read in that copy |
| the simulator's `lustre` (new) | its two faults went on into the checks after healing | they end after the last round | called for: every round still has them |
| the simulator's check of fences | it overhears a grant on its way to a deputy, and skips the deputy's copy | the same rule for writes | as strict: without deputies a grant is sent once |
| unit tests of the planner, aggregator, windows, loans, shared memory, gathering and arguments; the fuzzer's plans | follow new signatures | the same assertions | as strict |
| the simulator's drawn jobs and `lost_server` | gain cases for new scenarios | the old scenarios draw as before | as strict |
| `restarting_each_server_in_turn_fails_no_call` (new) | it drops violations of time | every other violation | weaker than row 83 with row 22: a seed ends at its first late call, so an error after that is not seen. The endless roll's known issue accepts refusals as well as lateness |

### The main scenario's last four seeds

The first full sweep of `jobs` after all those changes failed 4 seeds of 23,700.

| test | change | why | verdict |
| --- | --- | --- | --- |
| the simulator's fault log | it logs a loss when the simulated operator wipes a server whose stamps have both rotted | in seed 16706 two such disks were wiped under parity 1, after their rot had counted as repaired. `SHEAF_CORRUPT` was the right answer | the log was wrong |
| `every_promise_holds` | seeds 10909, 18453 and 23162 must fail, as `OPEN_BUGS` | two late calls and one listed hang. They were read, but neither traced to the end nor fixed | **weaker.** Bugs are pinned by seeds again, so the suite still passes partly by its choice of them. Each needs a fix or a scenario |

## The one pipeline, compression and faults

The second reader read the diffs and the code, and put no bug back.

| test | change | verdict of the second reader |
| --- | --- | --- |
| `every_promise_holds` | `OPEN_BUGS` is gone. Two of its seeds got fixes, and 10909 got an allowance for slow aggregators | stricter, but for that allowance |
| the simulator's `time_slowed` | it also counts time in which an aggregator was slow and no other was in order | **looser**, and accepted: promise 7 gives such a call no time. The cap of 240 s stays |
| its `check_expiry` | above 128 files it allows one more checkpoint at the outcome, since expiry follows that | **looser**, and accepted. The check after the faults is unchanged |
| its `stuck-target` | the bound on what is kept allows for a target that stops between a save and its expiry | never above the old bound |
| its log of wiped disks, `inherited-rot` and `paused-refusal` | rotted stamps excuse no loss; more cases; no longer expected to fail | stricter |
| `rolling-restart`, `one-roll` and `long-queues` | no longer expected to fail, and judged on time too. The timed save is of bytes that do not shrink, as before there was compression | not read |
| the simulator's content | a third of the plans have bytes that shrink, of which only every 32nd shows a misplacement | not read |
| `a_long_save_gives_up_on_a_busy_server_that_never_confirms_within_a_minute` | it compared a constant, and was expected to fail. Its successor makes the request | accepted, but **narrower**: a server that always has other syncs to do is an open bug |
| `writes_that_are_slow_behind_reads_get_as_many_places_as_those` | gone with its rule. `a_save_gets_half_of_a_disk_beside_a_much_larger_save_or_restart` asserts the outcome | as strict |
| `a_crowded_node_stays_within_its_memory` | it failed with 548 MB of 512. Code that ranks first ran in the call was counted for each of 96, so it is now made resident first. The limit is 320 | accepted: promise 6 counts shared code once |
| `a_job_that_neither_the_catalog_nor_a_server_remembers_is_told_that_it_is_lost` | the servers end before the catalog starts again | the same assertions |
| `paths/replaced_version_takes_the_room_of_a_save` | the disk shrinks after the close, since a small one keeps no version | as strict. Its twin for a stream no longer reaches its case; `replaced_version_stays_while_the_disk_fills` does |
| `stored/lost_description_blocks_every_rewrite` | it picks the smallest file, and not a directory | as strict |
| the limits on arrays and attributes | they follow the raised limits | as strict |
| `every_call_succeeds_even_if_the_roll_never_ends` | it was expected to fail. It must now pass, with 90 s for a call once the roll is past its first lap. 11 seeds of 500 took 31 to 45 s | **looser** in time than the 30 s of other calls, and accepted: promise 7 names no time. Errors are still violations |
| the simulator's `may_have_lost_draft` | `SHEAF_CORRUPT` from a draft is excused if lost disks and restarted servers together exceed parity | **looser**, and accepted: nothing was committed. It counts any restart, and not only one during a seal |
| `over_a_quota_that_only_a_sync_reports` | it sets `SHEAF_COMPRESS=off`, since compressed bytes fitted in its quota | as strict |
| `folder/stuck_strands_of_a_whole_node` (new) | it gained a healthy second node after it had failed | accepted, but a job of one node whose strands are all stuck waits 10 s, and has no test |
| six scripts that filled the catalog with attributes | attributes no longer go there. Three start from an archived full catalog, and three use long errors. A seventh went with `shrink_idle_run` | they reach their limits again, but no longer watch the catalog fill |
| two of those, on a server's memory | the whole cluster's start took 527 MB in one run of four, and is now a script of its own, for an open bug | **weaker**: that start may now take 600 MB |
| `outages/partial_save_is_refused_only_after_its_reading` | two servers are slow, since a save now does without one | the same limit |
| `an_aggregator_that_hangs_is_raced_and_then_fenced` | its aggregators answer probes | the same assertions |
| `trap.c` | it waits at the new name at which ranks meet | not read |
| tests of ranks that filled windows | gone with that mechanism | not read |
| the times in `core/retry/tests.rs` | 32 and 33 s for 40 and 41, since the limit moved | not read |
| `busy_jobs_starve_a_very_distant_one`, `recovery_of_many_files_fails_on_etcd` | they run alone, with the same limits | accepted. A distant job does wait longer beside slow neighbours |
| `dead_jobs_save_fills_the_disks_for_its_restart` | it waits until its fault has fired | accepted |
| the simulated operator of `recovery`, `partition`, `old-disk` and `old-racks` | it also recovers between two rollbacks, after 600 s, if a returning server has stopped the catalog | read at the merge: no check, limit or seed changed |
| the coverage list of `folder-regrid` | it names the fault `CutFromNodes`, as the scenario does | not read |

Of 24 rows of [one-checker.md](one-checker.md) that were compared with the deleted reviews, three name the wrong test. `gathering` is closest to `sheaf chaos`,
`lost_write` to `failed_nonblocking_write_is_committed_by_another`, and `stuck_lock` to `paths/failed_unlock_stalls_the_job`.

## Two scripts that waited for others' syncs

| test | change | verdict of the second reader |
| --- | --- | --- |
| `open_beside_another_threads_close_fails` | it runs alone, with the same limit. It makes about 5,000 syncs, one after another: 21 s in memory, 50 s on a busy disk, and over 100 s beside Ceph's tests | not read |
| `etcd_outgrows_the_reserve` | it must hold now. Its loop device has no barriers | not read |

## Scripts that failed now and then

[The causes](unreliable-scripts.md).

| test | change | verdict of the second reader |
| --- | --- | --- |
| `stuck_strands_of_a_whole_node` | the healthy node's syncs take half a second, and the shim must fire | as strict |
| the kit's `send`, `has_ended` and `descendants` | they pass over a process that only has the id of a dead one | as strict |
| `damaged_copy_passes_for_a_torn_one`, `copy_that_rots_under_its_server_deletes_objects` | the restart must succeed, and the catalog that is killed is the live one | as strict |
| `stuck_target_holds_sheafs_own_files` | a thread may end while the threads are counted | as strict |
| `added_servers_turn_a_doubt_into_a_backup`; `full_catalog.py` | the new servers' ports are held; it waits for the servers' end, and not for a second | as strict |
| `reset_in_atomic_mode_loses_the_file` | the slow write is held until the reset has been made, and then takes its 2 s | as strict |
| `flipped_version_of_the_head_splits_the_members` | it showed a bug in 2 runs of 16, and is now an expected failure that may hold. `…_for_good` must hold | **looser**, until that bug is fixed |
| every script | it has a disk of its own, in memory. A hang is a bug, and an expected failure must have its own words | as strict. No script meets a real disk's syncs any more |
| the two scripts that need an earlier build | without the repository's history they are not run, and the run passes | **looser** in such a checkout |

## Tests that had been loosened, and are restored

| test | now | verdict of the second reader |
| --- | --- | --- |
| `grown_catalog_breaks_server_memory`, `large_catalog_breaks_server_memory`, `cold_start_of_a_full_catalog…` | 512 MB at the start too, and all must hold | stricter |
| `stuck_strands_of_a_job_of_one_node` | back, as an expected failure | as strict |
| an endless roll | `timed-roll` has 30 s and 300 seeds, as an expected failure. The test of 90 s stays beside it | stricter |
| `may_have_lost_draft` | a restart excuses `SHEAF_CORRUPT` only if it was a loss of power with some unsealed object. `unsealed-draft` is the expected failure | stricter, though no promise allows that excuse |
| slow aggregators | they earn at most 100 times their delay | stricter |
| a server that never confirms, in `timeouts/tests.rs` | the expected failure is back, word for word | not read |
| compressible plans; touched images | every fourth byte depends on its offset; only an edit, or a touch during a save, is excused | stricter |
| `stuck-long-tasks`, which 2085c3f3 had split off | 40 seeds must pass, but for one that is expected to fail. Twelve ranks read its file back, since one takes 33 s with no fault | **looser** for the time of that read, which no promise bounds |

The model's `Crawl` still has at most two aggregators, where it had three before 95018377.

## With a fixed order of launchers

[Ancestors no longer give the order](srun.md#the-order-of-launchers), and what cannot be told without them is refused.

| test | change |
| --- | --- |
| `interfaces/srun_within_another_launcher_gets_its_numbers` | `srun` within another launcher is `INVALID`, and was a job of its own |
| `interfaces/numbered_processes_each_become_a_job_of_one` | `mpiexec` within `sheaf run`, and `mpiexec -n 1` within a step of two tasks, are `INVALID`. A new case keeps the latter alone in a step's shell |
| `interfaces/hidden_srun_within_another_launcher_gets_its_numbers` | MPICH's two ranks in task 0 of one step now join, as they do in `mpich_in_the_shell_of_a_step_is_refused`, which has the same variables. A new case refuses them in two steps |
| the tests of `launcher/nesting.rs` | are in `precedence.rs`, with the new rules. The refusal of a `SHEAF_RANK` that a launcher's processes inherit has gone |
| `settings.rs` | a `RANK` and `WORLD_SIZE` beside Slurm's numbers must equal them. `sheaf run` within a step has its note of that step |

## Tests that follow a fix

| test | change | verdict of the second reader |
| --- | --- | --- |
| `components.rs`, `checkpoints.rs`, `arguments.rs` | later saves of replicas that differ are refused; the largest number is 2^63 - 1 | as strict |
| `numbered_processes_each_become_a_job_of_one` | `mpiexec -n 2` within `sheaf run -n 1` is one job of two, and no refusal | as strict |
| two of the catalog's tests of reads without a quorum | one server answers, and a read with none is refused | as strict |
| the golden heads; the tests of numbers; `quorum.rs` | old heads are decoded, and new ones encoded; they follow the new rule and the guide | as strict. The model of numbers knows nothing of boots |
| `paths/rival_undoes_a_close_in_place` | the first job saves beside an idle handle, since the old set-up is now refused | as strict |
| five tests of notes of rot | the note may be in the checkpoint's directory | **looser** than the old row 42, which was changed on purpose: a note in `.sheaf` is lost with it |
| [three places in the simulator's judge](bugs/three-mistakes-of-the-simulators-judge.md) | a second rollback, a server that had no time, and a rank that slept through its deadline | the promises allow each |
| the model of refusals | two more faults, and the one deadline | as strict |
| `crash_in_place_goes_untold` | five cases became an expected failure when their fix was undone | **looser**, though none is dropped |
| `only_noting_rot` | a note may have one byte | as strict |
| four seeds in `known.rs` | each is an expected failure, with an entry in `bugs/` | not read. **Looser**, until those are fixed |
| six scripts of open bugs that rest on a race or on chance | they are marked `sometimes`, and so may hold | not read |
| `a_short_peak_past_any_limit_on_memory_fails_the_command` | its control has peaks of 30 MB, and not 35. A rank of the benchmark is the whole debug command, which is charged in full and has grown: two peaks came to 137 MB of 136. Four are still too much, and the limits and the failing cases are the same | as strict |

## Partial saves, the newest checkpoint, and the key `encrypt`

| test | change | why |
| --- | --- | --- |
| `job_that_outlives_a_restore_mixes_two_checkpoints` | after `sheaf rm --after`, the partial save must be `CONFLICT`, where it had to inherit from 5 | the rule has changed |
| the simulator's history, and the recorded check's | a partial save over an older base than its job knows may be `CONFLICT`, and must not succeed | likewise |
| `a_save_is_refused_while_most_servers_are_down_…` in `quorum.rs` | `ls` must fail with four servers of ten, where it had to succeed | a listing names the newest |
| `a_rack_of_two_goes_on_with_one_server_…` in `quorum.rs` | with one server left, it reads by number, and not the newest | likewise |
| four tests in `test_promises.py` that destroy two servers of five | two list before the second loss, and then export by number. Two start empty servers before they list | likewise |
| `replaced_catalog_gives_an_older_checkpoint` | it also asks `ls`, `export` and the mount, and reads by number | stricter |
| `earlier_builds_cluster_file_sends_bytes_in_the_clear` | it asks for the notice too. Its control sets `trust_network`, and must see the bytes | stricter |
| the tests that set `encrypt` | they set `trust_network`, or nothing. `checkpoint_bytes_cross_the_network_in_the_clear` lost a control that only set the default | the key has changed |
| `a_write_that_was_damaged_on_the_way_…` | it runs with and without encryption | stricter |
| `two_disks_lost_in_turn_lose_unsynced_writes` | between the losses it also goes on when status admits that it cannot tell. It is still expected to fail | status no longer shows zero there |
| `rot_in_one_members_record_asks_for_a_recovery` | `open.txt` has its new words. It is still expected to fail | the error no longer claims a loss |

## Checks that could not fail

| test | change | verdict |
| --- | --- | --- |
| the eight scripts that use `paced_disk.c` or `slow_writes.c` | the fault sees every kind of write, and the script misses if it never fired | stricter |
| the three scripts on servers that are named for strands | they miss unless a rank that is no leader has dialled a server | stricter |
| `stuck_target_hangs_the_read_back_of_a_save`, `short_cut_during_the_read_back_fails_a_long_save` | they no longer excuse their only fault | stricter |
| `partial_save_and_repair_fill_the_disks` | one save in the middle of a slow repair, in place of five tries by chance. The room is the same | it must always show its bug |
| `restart_of_all_servers_leaves_no_room_for_a_save` | eight servers have synced, where none had. Each has a slow disk of the guide's size, in place of one shared disk | it must always show its bug. The case with none synced, which fails one run in ten, has a script of its own |
| the recorded check's limit on a call | with `--long` alone, it adds twice a save's usual time | unchanged without `--long` |

## With the read-back, encryption and long saves

| test | change | verdict of the second reader |
| --- | --- | --- |
| `interface.f90`, the Fortran scripts | variables on the heap are added in `add_fields` | as strict |
| `replaced_version_stays_while_the_disk_fills` | the version stays at 216 MiB free and goes at 24, where it went at 1,012 | another rule. **Looser**: the threshold is pinned less closely |
| `survivors_confirm_a_flat_save_whose_staged_link_was_purged`, `file_with_a_large_sheaf_keep_never_saves_again`, `after_faults.rs` | a sure fault, or fewer excuses | stricter |
| `short_restart_leaves_a_large_flat_file_behind`, `damage_behind_an_unsynced_mark_passes_for_a_tear`, `retired_server_keeps_moved_ones_out_of_service`, `rivals.rs`, `pnetcdf_replaces_a_path_with_a_field_that_it_could_not_read` | their set-ups | as strict |
| `rot_during_a_save_is_confirmed` | every stripe is spoilt, and the save must succeed | a stricter verdict, on rot that is easier to find |
| `colleague_cannot_read_which_file_is_saved` | no other user may read the name | reversed on purpose |
| tests that look for drafts | their new place | as strict |
| `frames.rs`, `rig.rs` | cases of clear bytes say `encrypt = false` | as strict |
| `real.rs` of the server | likewise | as strict |
| `settings.rs`, `c_program.rs` | PBS sets `SHEAF_LAUNCH` | **looser**, on purpose: the refusal has its own script |
| `an_old_number_that_was_never_used_is_not_called_expired` | a forgotten number is `INVALID`, not `NOT_COMMITTED` | another rule. It pins that status, as the reader asked |
| `a_write_waits_until_a_restarted_catalog_is_verified` | the coordinator renews first | **looser**: the cost of the fences' fix |
| `silent_node.rs` | the save has 8 s more, for its read-back | **looser** |
| `lost_server.rs`, `TrustsStat` | the fault strikes before the sync; the bug is sought in drafts | as strict |
| `long_calls.rs`, which is new | after it failed beside the read-back, it got twice the time, and 4.5% more room | **looser**: some 30 s of work that is done again now pass, and no fault begins in the read-back |
| `test_a_name_server_that_jobs_share_gives_no_job_a_name` | its killed job leaves a mark, which it requires and removes | as strict |
| `test_memory.py` | peaks are added up over 20 ms, with the ranks stopped for each reading. It was 50 ms and the reading's own time. With encryption the sum passed its limit in 3 of 8 runs, while samples stayed 70 MB below. It is now 173 to 176 MB, of 256 | as strict for private memory. Slightly **looser**: shared memory is sampled half as often, and the stops may keep a backlog from building |
| `servers_cut_off_from_the_catalog_fail_an_independent_write` | it is marked `sometimes`, since it held in one run of five | **looser** |
| `known.rs` | three seeds became other runs, so their bugs have no test. `crawling` 111 and `drafts` 1666 are expected to fail | **looser** |
| `paused_rank_gets_another_status_from_a_refused_join` | it missed once, when no try's pause was valid, as happens if the paused rank leads its node. It now goes on past four tries until one is. Its verdict is the same | as strict |
| `servers_cut_off_from_the_catalog_fail_an_independent_write`, again | the cut lasts until the job has ended, and not 50 s, which was just the time of the refusal. It is `always` again | stricter |
| the tests of `out_of_touch.rs` | rewritten for the new rule. A second reader missed the check of `shuns_most`, which is back | another rule |
| `catalog_away.rs`, which is new | after it failed, it asks for one group and at most one server with hedges, in place of exactly nine stripes. It now bounds the total too: 11 stripes for a group, and the guide's sizing for ten | **looser** than its first draft, by two hedges that no promise forbids |
| `test_a_save_with_a_full_heap_does_not_end_the_process`, which is new | after it failed in 3 runs of 100, it also allowed `UNAVAILABLE`. That bug is fixed, and the excuse has gone | as strict as its first draft |
| `one_bad_block.c` | it spoilt every large write, where its first version spoilt six, so a read-back that only sampled would have passed. `rot_during_a_save_is_confirmed` now has both cases | stricter |
| `known.rs`, again | the hang of `stuck-long-tasks` has moved from seed 0 to seed 6, and `crawling` 111 must hold | as strict |

## With pins

A checkpoint that was copied into a `FILE.sheaf` no longer expires there. A language model has read these changes, and found that the rule needs them.

| test | change |
| --- | --- |
| `nothing_expires_while_the_only_description_that_knew_how_many_to_keep_is_damaged` | the two checkpoints that it has copied in must stay at the end. Those that were saved there must still expire, and only then |
| `touched_flat_file_keeps_a_checkpoint_too_many` | it unpins the copies before the save, and then asks the same |
| three tests of `Expiry` in `core/folder/history.rs` | moved to `core/expiry.rs`, with the same cases |

## With `H5close` that never commits, and the refusal of stripped programs

A language model has read these, and found that the rules need all but the change to `late_abort_beside_a_writer_…`. All are in `regressions/stored`.

| test | change | why |
| --- | --- | --- |
| the six `stripped_static_*`, `close_and_removal_of_an_hdf5_file_lose_the_last_save` | deleted | such a program can no longer write. `stripped_static_program_may_write` demands the refusal, and that the last save stays |
| `taking_a_save_back_removes_a_rivals`, `save_is_taken_back_after_the_older_one_was_deleted` | deleted | no save is taken back, and `H5close` does not commit the save that the second relied on |
| `h5close_drops_the_whole_save_of_a_job_that_ends_well` | now `job_reads_an_older_save_after_h5close` | **reversed**: the read must be refused, where it had to find the save |
| `save_left_to_h5close_is_taken_back_whole` | now `save_left_to_h5close_stays_in_sight` | **reversed** in two of four cases: a first save, and one after which the job goes on, are not committed |
| `h5close_commits_half_a_save_that_is_not_taken_back` | now `h5close_commits_half_a_save`, and must hold | its static program keeps its symbols |
| `late_abort_beside_a_writer_replaces_the_last_save` | must hold | the job's next open must fail, where it had to find the earlier save. A new save must end that |
| `end_of_a_program_commits_or_discards_…`, `unfinished_hdf5_file_stays_in_sight_…`, `static_pnetcdf_commits_without_a_pending_write` | their static programs keep their symbols | otherwise as strict |
| `hdf5_cell.py`, for `hdf5_reader_follows_another_job` and `paused_hdf5_reader_reads_old_bytes` | its jobs set `SHEAF_UPDATES` | a provisional close would keep the second job out. The verdicts are unchanged |
| `late_abort_replaces_the_last_save` | its stripped case has gone | otherwise as strict |

## With no write without a copy, and lists that fail the open

A language model has read these, and found that the rule needs them. One case of `test_paths.py` had gone needlessly, and is back.

| test | change | why |
| --- | --- | --- |
| `copy_takes_the_room_of_a_file_that_is_left_to_mpi` | now `full_disk_empties_the_copy_of_a_file_that_is_left_to_mpi` | **reversed**: the save must fail and the copy stay, where the save had to succeed |
| `crash_of_a_file_that_is_left_to_mpi_goes_untold` | its two full disks have moved to `file_is_written_without_room_for_its_copy` | **reversed**: those saves must be refused |
| `full_disk_fails_a_save_that_is_left_to_mpi` | the disk has room for the copy, and fills after the first write | without the copy the save is refused |
| `dead_draft_fails_each_restart` | the one restart that has no room for two versions must give `MPI_ERR_NO_SPACE` | the other three are as strict |
| `former_member_writes_into_a_private_file`, `stranger_passes_for_a_job_that_runs_as_nobody` | beside another user's `sheaf-incomplete` the open is refused, where the file had to be written | what the stranger must not reach is unchanged |
| `close_during_a_copy_is_lost`, `draft_takes_a_file_that_was_left_to_mpi`, three tests of notices and handles in `test_paths.py` | NFS or a long name leaves the handle to MPI, where a file named `sheaf-incomplete` did | that obstacle now fails the open, which a new test demands |
| `crash_tears_a_file_in_a_closed_directory`, `crash_of_a_job_without_any_name_tears_the_file` | must hold, and the first demands the message | stricter |
| `save_fails_without_room_for_two_versions`, in `open.txt` | its error must be `MPI_ERR_NO_SPACE` | stricter |
| `stub_of_subfiles_gets_another_inode` | it asked that the stub keep its inode. It now asks for the refusal, and that the old file keep its inode and bytes. No second reader | **reversed** |
| `hdf5_with_subfiles_cannot_restart_after_a_close` | its saves must be refused | **reversed**, and not run, for lack of such an HDF5 |
| `lists_with_spaces_or_semicolons`, `patterns_as_typed_protect_nothing`, the unit test of spaces in `routes.rs` | a refusal is due in place of each of the two warnings | stricter |
| `neighbour_in_a_list_parts_a_name_with_a_space` | its space has a backslash | without one, the open is refused |

## With signposts and read-only flat files

A language model has read these, and found that the rules need all but the deletion of one script, which is back.

| test | change |
| --- | --- |
| `test_named_files.py`, `patterns_as_typed_protect_nothing` | a stored file's path has a signpost, where it had to be free. The second names `segments` |
| `neighbour_in_a_list_parts_a_name_with_a_space` | it tells a stored file by its `FILE.sheaf`, since that is now at its path too |
| `lists_with_spaces_or_semicolons` | it names `segments`, and asks whether the bytes are at the path |
| `flat_edit_in_place_destroys_the_checkpoint` | it edits as the owner and not as root, at three moments, and the edit must be refused. **Looser** for root and after `chmod u+w`, whose edit still costs the checkpoint |
| `flat_saves_within_a_second_look_alike` | a fault dates all writes alike, so it always shows on the old build. It also deletes the file, and goes back |
| the scripts of a flat file's mode: `death_within_a_flat_rename_…`, `flat_commit_undoes_…`, `flat_save_undoes_…`, `passing_error_closes_…`, `chmod_within_the_rename_…`, `colleague_who_finishes_…`, `colleagues_copy_…`, `private_file_changes_its_group_…` | they expect the same mode without the right to write. Where a case only added that right, it changes another |
| `going_back_passes_only_the_later_images_…` in `mark.rs` | an image counts from its birth, so more of them are refused as the user's |
| `roots_restart_closes_the_list_of_arrays` | root makes the owner's copy, since root's older image is closed |
| `static_pnetcdf_cannot_restart` | it names `segments`, and has a case in `flat` too |

## With [seeds that are drawn anew](fresh-seeds.md)

A language model has read these, and agrees, but for one thing: four times the seeds in which to catch an injected bug ask less of the simulator, and not more.

| test | change | verdict |
| --- | --- | --- |
| `known.rs`, and its test in `seeds.rs` | both pinned seeds are fixed, and no seed is named. In any scenario, one seed and one more in a thousand may be late if the fault log shows that its only aggregator crawled | stricter by the two seeds, and **looser** by that open bug |
| `slow_aggregator.rs` | each late call must show that evidence | stricter |
| `long_calls.rs`, `silent_node.rs` | their old limits are back, in three scenarios that are expected to fail. The looser ones still must hold | stricter |
| `stuck-long-tasks` | 300 seeds, none excused, and one reader. Once the folder has 4,000 files, its latency is now 2.5 ms at most, and not 10. That corner is `lone-reader`, which is expected to fail | stricter, but **looser** in that corner |
| `closes.rs`, `rotten-restart`, and the searches for injected bugs in `folder.rs` | two to four times the seeds, since some situations were reached by only 5 or 7 | stricter |
| `only_a_task_that_has_begun_again_waits_ever_longer` | it asked for 768 s after the restarts of ten other tasks, which was the bug. It now asks that only a task's own restarts double its limit | another rule |

## With late aborts, error handlers and static Fortran variables

The reader ran the scripts of aborts, handlers and the repeated write, and had the Fortran programs print why they were refused. The rest was only read.

| test | change | verdict of the second reader |
| --- | --- | --- |
| `only_what_hdf5_and_netcdf_give_up_is_dropped` | a late abort of a new file must leave the previous version, where it had to commit. The reader added the case with no previous version | reversed, as row 143 asks, and stricter. On an ordinary path this goes against row 50, which is said to yield only to row 90 |
| `pnetcdf_abort_removes_every_checkpoint` | its late abort is a close. `late_abort_replaces_the_last_save` has late aborts, but only on two ranks | reversed likewise, and otherwise as strict |
| `failed_sync_handler.cc` | the close after a failed sync may throw, as row 49 and the guide ask. It could also succeed, so the reader made it fail on every rank | stricter |
| `close_fails_after_a_repeated_write_beside_a_nonblocking_collective` | the old fault hit the nonblocking write, which nothing repeated. That is now one of four cases that must fail. Two must succeed, and fail without the fix | stricter |
| `layer_hides_a_librarys_printf`, `polling_a_list_of_requests_never_ends` | more arguments; a second MPICH | stricter |
| `failed_keep_drops_checkpoints`, `up_on_real_hosts_formats_the_catalog`, `job_that_outlives_a_key_waits_for_ever` | more cases, and fewer outcomes pass | stricter |
| `launcher/nesting.rs`, `settings.rs` | one new test. An assertion that went with 0c0558d5 is back, and `settings.rs` is unchanged | stricter |
| the Fortran scripts, `interface.f90`, `coupled.f90` | variables have `save`. Components are still refused for their gaps, moved fields for the heap, and locals of `add_fields` for having ended. The copy in `gone.F90` is refused by the new rule, which is its fix | as strict. A stack variable that is added once need no longer be saved, on purpose |
| `idle_connections_fail_a_save` | moved to `crowd.py`, with the same numbers and verdict | as strict |
| `model/tests/refusing.rs` | two more faults and one more bug. The deadline may refuse under any fault, as in the coordinator | as strict for the promise. The deadline could hide a broken shorter limit |
| `kit.py` | a hang is a bug, and no miss. It keeps logs, and signals no process that only has a dead one's id | stricter |
| the kit's `fixture` | a script whose fixture could not be made is not run | **looser** on such a machine |
| `sim/tests/common/mod.rs` | a listed seed must fail in its listed way, and `holds_but_for` takes only one kind of failure | **looser** by the two seeds in `known.rs`, until those are fixed |

`fortran_takes_another_threads_stack_for_the_heap` was written before the rule on static variables. It demands a save that the guide now refuses, and its control is refused too.

A tester of the servers' fixes read the first two of these. The third had no second reader.

| test | what changed | verdict |
| --- | --- | --- |
| `maintenance_with_the_old_file_…` in `old_files.rs` | it failed once under load, and now waits for the line in the log, which it read at once | the same content, but **looser** in time |
| `fortran_takes_another_threads_stack_for_the_heap`, which is new | it asked that the save succeed. The guide now refuses what is on a stack, so it asks for that refusal on both threads, and for success with `save` | another rule |
| `open_file_that_outlives_a_key_waits_for_ever`, which is new | it waits 90 s and not 240, and is expected to fail | stricter |
| `stuck-long-tasks`, again | seed 96 was read in 30.005 s by one rank, with no fault in force. The last reads now have a latency of 1.25 ms at most. No second reader | **looser**; `lone-reader` is expected to fail for that cause |
| `racks` | seed 385 is refused 0.16 s late, since its leader dies after 38 s without a quorum. Exactly that time is expected, and has a test of its own. No second reader | **looser** by one seed |
| `what_is_set_aside_is_freed_only_for_lack_of_room`, which is new | it failed once under load. The log shows a repair of that file beginning 37 ms before its removal, which then freed too little. On servers one `NO_SPACE` is now allowed, if the file has gone and the next save succeeds | **looser**, for a bug that is listed |
| `fortran_copy_without_memory_is_no_memory`, which is new | in 5 of 30 runs the model's own `allocate` failed under the limit on addresses. With one arena of `malloc` none of 30 did | the same verdict |
| `test_handles.py` | its jobs are killed after a provisional close, so it exports the newest checkpoint by its number. No second reader | the same bytes |
| `test_modes_sizes_errors_and_communicators` | it asked that five closes at once leave one checkpoint. One more may now stay, as the last whole version. No second reader | **looser**, by the rule of provisional closes |
| `pnetcdf_abort.c`, again | it can hold two handles in place of one. No second reader | the same steps |

## Balancing a save

| test | what changed | verdict |
| --- | --- | --- |
| `a_leader_that_dies_while_it_waits_for_a_quorum_…`, and `known.rs` | it replayed seed 385 of `racks`, and knew the bug by that seed's exact time. It now runs `death-at-refusal`, a third of whose seeds show the bug, and the judge names the bug from its log of faults: a node died while servers were short, at least 10 s before the deadline, and the call ended within 30 s of that | the same bug, from any seed. **Looser** in that any seed of a sweep may meet it, within the same allowance of one in 1,000. [Since narrowed](#two-checks-that-were-too-wide) |
| the unit tests of `gather.rs` | their cluster now has its aggregators in the job, where cells are still of one size. A new test has the sizes for separate ones | the same assertions |

## Fill values that change

| test | what changed | what is as strict |
| --- | --- | --- |
| `a_cell_that_no_save_has_held_has_the_fill_value_and_any_other_is_inherited` | Its last save gave no `_FillValue`, and it demanded that the earlier one stay, against row 65. That save now gives one | `no_cell_keeps_a_fill_value_that_a_later_save_changes_or_omits` demands zeros, or in `flat` a refusal that leaves the file as it was |
| `folder/flat_file_keeps_an_earlier_fill_value` | It also accepts a refusal that names the array, if a save with the earlier value then works | the same test |

The tasks of `slurm/rig.py` now meet at a fresh place in each launch. No check has changed. See [unreliable-scripts](unreliable-scripts.md#a-meeting-that-did-not-wait).

## Files that grow, and readers without MPI-IO

| test | what changed | verdict |
| --- | --- | --- |
| `more_pieces_than_can_be_listed_still_add_up_to_a_whole_save` | Its second save had another order than its first, which is [now in doubt](provisional-closes.md#a-file-that-grows). Both now have one order | as strict about tallies. `a_save_that_begins_by_growing_the_file_does_not_put_later_ones_out_of_step` has the other order |
| `stored/other_programs_read_a_provisional_mix` | It demanded the last whole save for a reader without the layer, which [contradicts rows 34, 47 and 50](provisional-closes.md#a-reader-without-mpi-io). It now demands a refusal for a reader with the layer, and that the job's own reads see its closes | **weaker** for a reader without the layer, which the README still lists |
| `stored/save_that_grows_its_own_jobs_file_passes_for_whole` | It has three more cases and two more routes | stricter |

## Commands

| test | what changed | verdict |
| --- | --- | --- |
| `export_loses_a_checkpoint_that_it_has_just_begun_to_hold` | it delayed the export as that joined its own job, which it no longer has. It now delays it as it gives its draft a length, which is also after the hold and before any listing. No second reader | the same steps |

## Reading back beside the writes

| test | what changed | verdict |
| --- | --- | --- |
| the simulator's excuse for rot | rot counted as a loss after the save only if it came after the save's first round of syncs. Now it also does if it has hit a synced object of that very save, which may have been read by then. Its second reader found it too wide: it had no bound in time, and it excused the whole server, and so also rot there in what the save inherits | **looser**, and [since replaced](#two-checks-that-were-too-wide) |
| `no_crash_breaks_a_promise` | it took every object that a new boot lists for sealed. A boot now lists the open objects that it has resumed too, so the test goes by the files' names. `whenever_a_boot_ends_a_seal_after_it_vouches_for_every_answered_write` covers those. No second reader | the same for sealed objects |
| `two_short_outages_in_turn_leave_no_room` | it struck at the first read, which now comes in the first second. It also waits until eight ninths are written, and must hold | as late as before |
| `silent-node`, `timed-silent-node` | the first gave a save 8 s to read back, and the second, which gave none, was expected to fail. Only the second is left, under the first's name, and it must hold | stricter |
| `what_is_set_aside_is_freed_only_for_lack_of_room` | it allowed one `NO_SPACE` on servers, for the room that a repair held. It allows none | stricter |

## One restart

| test | what changed | what is as strict |
| --- | --- | --- |
| `offers_find_every_want_once_however_pieces_overlap` | it goes through `Offers`, which now resumes them | it also checks each want's position, and holes in the band |
| `each_segment_is_in_one_task_whole` | tasks come by reader, so it sorts the segments before it compares them | the same test |
| `layers_are_painted_oldest_first_…` | a node keeps five pages of half the size, so two rounds need one node and not four | the same outline of passes |
| `cells_with_more_pieces_than_a_page_…` | a page has at most 1,024 pieces, and not 2,048 | the lower limit |
| `late_bytes_of_an_earlier_pass_…` | a stroke has marks in place of extents | the same test |
| `runs_are_long_if_a_window_of_the_file_has_few` | deleted with the chooser that it tested | none is needed |

## Bulk beside TLS

| test | what changed | what is as strict |
| --- | --- | --- |
| `a_short_frame_wakes_a_reader_that_has_waited_for_long_bulk` | No timer rescues its reader now, so a mark that is left high hangs it | the same test |
| the fuzzer's `frames` | It seals encrypted bulk in the new format | the same target |
| `servers/sealed_write_is_not_checked_against_its_writer` | Its text is the same. But its bit now flips before the bytes are opened, so a tag notices it, and the checksum is not reached | `a_write_that_was_damaged_on_the_way_closes_its_link_and_is_not_stored` reaches the checksum, with and without encryption. No script flips a bit after the opening |

## Repeats in tables and indexes

| test | what changed | what is as strict |
| --- | --- | --- |
| `tiny_pieces_are_never_gathered` | pieces of 128 bytes are now gathered | `single_cells_are_gathered_but_not_pieces_that_are_smaller_than_their_index` checks both sides of the new limit |
| `a_read_fills_every_piece_however_they_overlap` | it bounded a vector that is gone | it bounds the table's places by the same 24 bytes a piece |
| the tests of blocks and maps in `core/arrays/` | they get a block's rows from `pieces()` | the same assertions |
| the simulator's drawn jobs | half of their calls give the same bytes by a map | the same checks |

`every_task_fits_in_a_frame_…` took the tasks of a read's first pass, which now come after its surveys. It takes those of every pass, and the surveys too.

## Commands, again

| test | what changed | verdict |
| --- | --- | --- |
| `no_flipped_bit_of_the_header_gives_cells_from_the_wrong_place`, which is new | it failed on three flips that are now refused. A fourth turns one byte of a record into a `short`, whose padded size is the same. That file is a valid one, so a change of type alone is now passed over. No second reader | **looser** |
| `ranks_share_an_export_an_import_and_a_verification`, which is new | tasks whose arguments differ were refused, and now each succeeds by itself | another rule |

## Reads after a restart

None of these had a second reader. See [the review](review-of-the-data-path.md).

| test | what changed | verdict |
| --- | --- | --- |
| `what_was_read_beside_the_writes_is_not_read_again_for_that_attempt_alone` | its server now winds down before it restarts | **looser** about work that is done again. `what_was_read_is_read_again_after_a_boot_that_did_not_wind_down` demands the opposite after a kill |
| `restart_of_all_servers_leaves_no_room_for_a_save` | its paced writes need not fire, since a save that waits for its servers has none | the same verdict. It is in `open.txt` again, as failing sometimes |

`what_was_read_is_read_again_after_a_boot_that_did_not_wind_down` was changed again in 56fcd2d2. It now lets the seal pass, and expects the damage from the read-back. That is as safe only if the read-back always comes before the commit, which its second reader did not trace.

## Two changes that were undone

| test | what was tried | verdict |
| --- | --- | --- |
| `a_lost_or_crawling_server_adds_little_to_a_save_whose_disks_have_long_queues` | 32b88ccc and d3574935 expected up to three of its 48 seeds to add up to 1.5 s, where the limit is 1 s | Its second reader refused that. It raised a fault test's limit for [a regression of our own](no-phases.md#still-failing), and would have hidden another. The test is as it was, and **fails** |
| `test_a_file_that_is_written_over_and_over_does_not_grow`, on servers | It asks that the servers' files take under 3 times the file's size, and failed once in the whole suite. In 14 further runs the two kept checkpoints took 2.70 times, and the copies of the catalog 0.19 to 0.295 more, of the 0.296 that were left. b48df880 gave the catalog 0.5 | Its second reader refused that, since the failed run's files were not seen, and a leak in the catalog could hide. The test is as it was, and **can fail**. Compare the catalog's size after 8 and 32 passes, and with an earlier build |

## Held writes

| test | what changed | verdict |
| --- | --- | --- |
| `interfaces/stranger_takes_every_permit` | its job has `SHEAF_COMPRESS=on`, since [a large write of two ranks in a folder](held-writes.md) otherwise no longer goes through an aggregator | the same. It still requires that both permits were taken |
| `stored/briefly_full.c` | it also knows the new name of rank 0's first object, if that has held writes | the same operation fails |
| `test_strangers.StrangersInFolder` | the same setting, for the same reason | the same. It still requires the leader's two ports |
| `test_a_hundred_variables_make_a_file_or_two_for_each_rank`, which is new | its rows have 5,000 bytes, for 500 | it had never passed, with 15 files for 8. A segment ends when its index is full, which 15,000 rows did three times |

## Failures that are left as they are

The whole suite ran on d3574935. No test was changed for these, and none was tried on an earlier build, so they may be regressions.

- **Seed 571 of `old-racks`.** A join of six ranks waits 60 s for the only rank of one node. The log shows no fault at any node.
- **Seed 741 of `old-disk`.** A call commits just before a server loses power, while the catalog has gone back. The job's next call fails after 30 s, because "the coordinator of attempt" 1 "was silent". No node has a fault. Both seeds have [since been fixed](fresh-seeds.md#after-the-redesign).
- **"The servers do not move"**, in the set-up of two `old_hosts_*` scripts. Five servers are killed, copied and started at new addresses. In 7 of 360 such moves, 30 or more at once, one never logged `server_moved`. In the two that were looked at, `sheaf status` was clean and a save succeeded.
  The first guess was a claim that takes effect but is confirmed too late, and so is not logged. Logging the move when the next copy shows it left 2 of 240, and that path never ran, so the change was dropped. The server's debug log falls silent when the others move. A hang in `take_number` would fit, and has not been checked.

## Two checks that were too wide

Second readers found both. The new forms have had [a second reader](#a-second-reading-of-the-last-three-sections) too.

| check | what it allowed | now | verdict |
| --- | --- | --- | --- |
| the simulator's excuse for rot (`check/rot.rs`) | Any rot in a synced object of the save made its server one of the losses that parity covers, even before that stripe's read-back. That also hid rot in what the save inherits there. And so did any rot after the first round of syncs | The simulator notes each flipped byte, and each read of a disk. A byte of the save's own is excused only if it had been read before it flipped, and was not read again before a confirmation. Any other is excused only after the first round of syncs, as it first was. The checkpoint may name no object with a byte that is not excused, even on a server that counts as lost | stricter than both earlier forms. With `InheritsUnread`, which asks for no read-back, 85 of 100 seeds of the new `unread-rot` fail. Without it none of 300 does |
| `LEADER_DIES_BEFORE_REFUSING` | the death of any node of the lane, at any time, and any outcome | The node must be that job's root, it must die during the call, and the call must end in a refusal | stricter. It still names all 25 of 100 seeds of `death-at-refusal` that fail |

A read of the disk does not say who asked for it. So a byte that only a scrub or a rebuild has read counts as read back. If the read-back then comes, it must still catch the rot.

## Every core in the background

| test | verdict | why |
| --- | --- | --- |
| `strands::only_a_rank_that_waits_and_has_many_bytes_writes_its_own`, now `only_a_rank_that_has_many_bytes_writes_its_own_in_the_background_too` | as strict | It required that a rank which saves in the background writes no strand, which [was the fault](every-core.md). It now requires that it does. The rank with one piece still must not |

`bearable` has a fifth case, and 125 seeds in place of 100, so that each case has as many as before.

## Tests that failed by chance, and four that were too wide

The new forms have had [a second reader](#a-second-reading-of-the-last-three-sections).

| test | what changed | verdict |
| --- | --- | --- |
| `test_a_save_with_a_full_heap_does_not_end_the_process`, the `old_hosts_*` scripts | nothing. The faults were [the reserve's](bugs/full-heap-aborts-a-large-task.md) and [the logger's](bugs/log-lost-an-event.md) | the same |
| `test_a_file_that_is_written_over_and_over_does_not_grow` | it lists the files' sizes when it fails. [The servers take less](bugs/holes-inflated-the-catalogs-reserve.md) | the same limit |
| `no_flipped_bit_of_the_header_gives_cells_from_the_wrong_place` | Its second reader found that any change of type excused the whole file. Now only the retyped array is passed over, and only if its cells have another size and its padded size is the same | stricter |
| `more_pieces_than_can_be_listed_still_add_up_to_a_whole_save` | Its second reader missed the reordered saves. They are back, and must be whole in another job's file. In a file that the job has made they must be in doubt, by [the rule](provisional-closes.md#a-file-that-grows) | stricter |
| `restart_of_all_servers_leaves_no_room_for_a_save` | Its second reader found that it could end either way, and that its pacing need not fire. The disks are now slow from the first kill, and the other eight servers end once the save has begun to do without the first two. So it showed its bug in 8 runs of 8. [That is fixed](bugs/restart-of-all-servers-leaves-no-room-for-a-save.md), so it must hold, and its pacing must fire | stricter |
| `two_short_outages_in_turn_leave_no_room` | **Its change in a0f07415 had made it blind**, says its second reader. In three runs of three the save ended about half a second before the second outage. Reads now have half the rate of writes, and it misses if the save has ended before either outage. It held in four runs of four, with saves of 77 s | stricter: both outages fall in the read-back again |
| those two, and `one_rolling_restart_leaves_no_room` | They judged how much of the second save was written by the growth of the disks' use. But the first save can leave a tenth more, from tasks that lost a race, which is freed meanwhile. So `restart_of_all_servers_…` missed in 2 of 80 set-ups. They now add up that call's own objects | the same thresholds |

## A second reading of the last three sections

[A tester](review-of-sheets-and-snapshots.md) who wrote none of these compared each with its form at da1aa088. None is looser. Only the last but two was also run.

| test | verdict | why |
| --- | --- | --- |
| the simulator's excuse for rot | stricter | Every server that is now excused was excused before. The check of the checkpoint's own parts is new, and a draft's revision has lost its excuse. Bits are drawn as before |
| `LEADER_DIES_BEFORE_REFUSING` | stricter | It has three more conditions, and has lost none |
| `bearable` | as strict | The four old cases have the same times, and on average as many seeds |
| `no_flipped_bit_of_the_header_…` | stricter | It compares the other arrays of a file that it used to pass over, and a retyped array of the same size |
| `more_pieces_than_can_be_listed_…` | stricter | It has only gained assertions |
| `strands::only_a_rank_that_has_many_bytes_…` | as strict | It still asks for an exact list of ranks, and reads every byte. The list has changed with the design |
| `restart_of_all_servers_leaves_no_room_for_a_save` | stricter, with another timing | It used to be allowed to fail. It no longer ends all ten servers at once, so the tester ran that old timing too, which held in 4 runs of 4 |
| `two_short_outages_in_turn_leave_no_room` | stricter | Room, outages and verdict are the same. Slower reads keep the second outage in the save, and a save that has ended is a miss |
| `one_rolling_restart_leaves_no_room` | as strict | Only the measure of "halfway" has changed |

## A bug that no longer always shows

| test | what changed | verdict |
| --- | --- | --- |
| `servers/healthy_saves_do_not_fit_in_the_guides_room` | The script is the same. `open.txt` expected its bug always. It is now off that list, and must hold. It showed at the fourth save on 84962200, at a load of about 150. On 05834364 all 40 saves fitted, in seven runs of seven. No commit between the two was aimed at it, and the cause of the difference was not traced | stricter, and it fails if the bug returns. 8d9f4586 had expected the bug "sometimes". Its second reader refused that, since either verdict passed. That reader also noted that these runs confound the build with the load, and asked for both builds to be run idle and loaded. That has not been done |

## A race that was left to luck

| test | what changed | verdict |
| --- | --- | --- |
| `chaos::every_promise_is_kept_in_a_folder_…` | The tests are the same, and still require a conflict between the two rival jobs. One run in CI had none, and no violation: it made 143 saves, where six runs here made 320 to 470, with 7 to 39 conflicts. Long pauses had probably kept the rivals apart. A campaign in a folder now goes on after its last fault until a save has lost to its rival, and reports a broken promise if none has in 180 s. With no faults and no checkpoints asked for, three of four campaigns had no conflict before, and all four have one now | the same faults and seed, and no shorter. The conflict may now come after the last fault, as it could before the audit |
| `servers/healthy_saves_do_not_fit_in_the_guides_room` | Its body moved to `forty_tight_servers.py`, which a new script with four slower disks shares. That one shows the bug every time | as strict |

## A second reading of the changes since 5317677e

A language model that wrote none of them compared each with its earlier form, and with the promises. One excuse was wider than its promise, and has been narrowed.

| test | verdict | why |
| --- | --- | --- |
| `chaos::every_promise_is_kept_in_a_folder_…` | as strict on every promise | No fault, check or assertion has gone, and a campaign only gets longer. A run can now pass whose only conflict came after its faults. No promise asks for one among them |
| `healthy_saves_do_not_fit_in_the_guides_room` | as strict | Its room, saves and verdict are the same, and it has a tenth less room than the guide asks for. On three cores of a loaded machine it held in three runs of three. Its twin with slower disks showed the bug at the second save, in two runs of two |
| `golden.rs` | stricter | The four old archives get every step that they had, and the two new ones get more. In both folders and the embedded cluster, the programs of 0.3.0's archive also pass with the clock 2 or 100 days ahead, or 300 behind |
| the check: `may_meet_damage` | **was looser than row 243**, and is now as strict | It let a resume load any older checkpoint while one server had rotted and enough others were only away. That is no damage, and must give `SHEAF_UNAVAILABLE`. It now asks that more servers have lost bytes than parity covers. In a run with `--wide` and rot, the old form would have excused 18 resumes. The new one excuses none, and all were right |
| the check: `call.write` with too few servers | as strict | For a close it is the same condition. It adds only reads through a handle that has written, which were not made before |
| the check: `SHEAF_NO_SPACE` for such a read, a pin or an unpin on a full disk | new, and wider than the words of row 33 | That row says that reads work. But this one must first store the held writes, so the refusal is the write's. Only `--wide` can meet it |
| the check: `has_lost_writes` | looser, within row 23 | That row is about another job's trouble, and this close has lost its own writes. Its refusal takes 24 s by the table of times, so the limit of 20 s was wrong. It must still end in `SHEAF_UNAVAILABLE`, and within the 180 s of any MPI call |
| the check: the pin of a killed copy | new, and as strict as row 291 | The copy must be pinned either way, and by hand if the command has ended well |
| the check: three more messages | as strict | Each phrase is in just one of Sheaf's messages, which has that status. The history must still explain the status |
| the check: a save by a map inherits nothing | as strict | That is row 65 |
| `paths/evicted.c`, and the size in the self-test's made-up saves | as strict | The old script gets the same fault, and the self-test makes the same judgement |
| the check: the rounded time, the waits for signals, and the goals | stricter | A fault excuses less, and a row that is not reached now fails the run |
| the check: the seed's scenarios | as strict, and narrower in CI | The decks and their faults are the same. But CI used to get other scenarios in each run, and now always gets the first few of seed 1. The others need other seeds, by hand. The fifth of `embedded` is a full disk, and four of those in a row broke no promise |
| the check: its readers | a lighter load on the old files | They now also pick the three files that only the drills save, which took 29% of their reads in one run. The writers and the faults are as before |

The same reader tried the exchange of reads on another grid, on two to four ranks, under both MPIs and in both formats, with and without compression. A program compared 357 random
collective reads with a model, and 208 of them were exchanged. They had holes, layers, held and buffered writes, overlapping and empty ranks, strided memory and `external32`,
and some passed the end of the file. No byte or count was wrong. ROMIO agreed with the model's bytes, once its sieving and collective buffering of writes were off.
One rank read 2.2 GB of a file of over 5 GB rightly. A damaged block failed the read on every rank, and other parts could then be read through the same handle.

After that reading, more changed, and have had no second reader.

- `is_spared` in `e2e/flat_name.rs` accepts the advice to move the file away, if a later checkpoint exists. Its import is no longer advised then.
- `folder/flat_save_of_short_rows_needs_room_twice` may fail by the copy of the whole image. With six runs on four cores, 0.3.0 failed so in 21 runs of 72, and this version in 19.
- `servers/damaged_file_delays_the_repair_of_all_others`, which is new, may fail after just one change of hands.
- The simulator allows [a late refusal in a failing folder](bugs/refusal-is-late-in-a-failing-folder.md) now and then, and [a late save to a discarded draft](bugs/save-to-a-discarded-draft-waits-for-room.md). It also allows [a late refusal after a pause](bugs/refusal-after-a-long-pause-is-late.md), and [a small cluster that stays unverified](bugs/small-cluster-stays-unverified.md).
- `stored/end_of_a_program_commits_or_discards_an_unfinished_hdf5_file` now demands doubt after an exit without `MPI_Finalize`.
- The simulator also names a crawling aggregator as the cause if it is the only one, and has crawled for the whole call.
- `paths/crash_of_ranks_with_two_names_of_a_file_tears_it` expects the new error of an open whose ranks name two files, and its message.
- `servers/damage_behind_an_unsynced_mark_passes_for_a_tear` may fail by [an older bug](bugs/recovery-succeeds-without-a-damaged-commit.md) that load has shown.

## With the guard by descent

These have had no second reader.

- `interfaces/partial_save_after_going_back_mixes_two_states` demanded that a job which had saved 15 inherit from an import as 16, after the file had gone back to 5. That was the rule by numbers, and row 74 forbids it.
  The case now demands `CONFLICT`. A new one demands the old result of the same import without a going back.
- The simulator's model of the guard follows each checkpoint's true parent, and no longer compares numbers. It demands a refusal wherever it allows one, with one exception that row 10 now has:
  another job has saved over a checkpoint whose description was lost, so that nothing shows what follows what. One seed in 5,000 of `segments` meets that.
- `testing/check` allows that `CONFLICT` after a removal of what the job knew, also once another job has saved a higher number.
- `kept` in `folder/trap.py` passes over the new note of rot, which is no checkpoint. The simulator allows that note wherever it allows the other two.

## Beside the work on speed

- `servers/damaged_copy_passes_for_a_torn_one` and `servers/recovery_takes_a_damaged_copy_for_the_newest` give `sheaf recover` the `--without` that it now names. They ask for the same outcome.
- Two unit tests of `core/scatter` expect [smaller rounds](restart-rounds.md). A million pieces a node must fit in the rounds that are live together, where they had to fit in one. The test of the layers' order has eight rounds in place of two.
- The new scenario `long-tasks` allows a late partial save while aggregators restart in turn. Two seeds of 24 took 1,055 and 1,127 s, where the disks need 400 and the bound is 1,000. It also allows a refusal there. Both are [an open bug](long-tasks.md).
- The simulator allows [one more second beside a stalled job](bugs/stalled-job-passes-for-a-slow-one.md) now and then.
