# Going back to a large checkpoint is taken for a dead job

**Showed.** `sheaf rm ocean --after 1` needed half an hour to read checkpoint 1, by a date that ran a hundred times as fast. Other jobs meanwhile started in the folder, and saved
another file. The command read the checkpoint two or three times, and failed with "cannot rename to ocean.sheaf/.work/turn: No such file or directory". Nothing was removed.
A partial save that took longer, beside the same jobs, succeeded. One process needs over twenty minutes for 4 TB at any rate under 3 GB/s.

**Found by.** A tester of collective saves and restarts, by reading.

**Cause.** `try_change_alone` in `store/src/folder/remove.rs` starts a run, so that others do not take its change for a dead one's, but never renews that run's sign of life.
`go_back_to` reads the whole checkpoint within that change. So `sweep_work` in `sweep.rs` finds the run silent twice, and aborts the change. Each further try reads everything again.
By reading, `evict_silent` does the same after only 30 s if another job's save finds the folder full, and a flat file's catch-up has the same unrenewed run.

**Fix.** Every change that belongs to no job renews its run every 4 s. That covers a flat file's catch-up, and the search for room.

**Test.** `folder/long_going_back_is_taken_for_a_dead_job`.

**Cost.** A listing and a rename every 4 s. A try that fails for another reason still reads everything again.
