# On ordinary paths, a fault in a close leaves its handle in the job's record

**Showed.** A close failed in a passing fault. The job's next save committed that close's bytes, all later saves wrote in place, and a crash tore the file.
If the fault came after the commit, the job's later opens or its next close failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** A tester of the clients.

**Cause.** A close tries once to take the job's lock and to store the record, and nothing remembers a failure.

**Fix.** The record lists its handles by number. Every rank of a failed close, and the leader of one that could not store the record, remembers the handle (`departures.rs`).
Such a process takes the handle out of each record that it reads, spoils the draft if the failed close had changed it, and stores that when it next has the lock.
There is no thread, and nothing is committed, copied or removed late. The close also leaves a `.flawed` note if it can, and tries the lock once more without waiting.

A tester found two gaps. Only an open's leader stored what it knew, so opens by all ranks never learned of another rank's own close. Every rank that knows now stores that before such an open for writing.
And a close that had left a resting draft, and could not store that, failed although it had committed. It spoiled the draft too, so a reader missed the job's next save. It now succeeds.

**Test.** `paths/fault_in_a_close_leaves_a_ghost_handle`, `paths/ghost_handle_misleads_other_ranks` and `paths/fault_around_the_record_misleads_the_next_save`.

**Cost.** A record takes about 10 bytes more for each handle, and an open one more broadcast. A process keeps under 1 kB for each close that fails, and from then on reads the record before each open for writing by all ranks.
What a close without the lock leaves beside the file stays there as after a crash, so hard links that it should have joined again [stay parted](paths-crash-parts-links.md).

**Tried, and undone** (9810c45e). What was left undone became a *chore*, which a thread repeated, and which each rank finished before its next open of the file.
A close that had no lock left the draft later. One that could not store the record kept the lock until it had. That passed the first script, and caused four new bugs:

- The late departure of an idle handle committed half a save over the previous checkpoint (`paths/late_departure_commits_half_a_save`).
- A rank that could not write kept the lock, so a healthy rank's close waited for ten minutes or more, and failed (`paths/sick_rank_keeps_the_jobs_lock`).
- A clean exit cut off the thread's copy back, and tore the file's other hard link (`paths/exit_cuts_a_late_copy_back`).
- Each close in a removed directory left a thread, and a chore that could never be done (`paths/removed_directory_leaves_a_chore_for_ever`).

Those four scripts guard the fix.

**A leader that could leave no note.** Another handle then committed the failed close's bytes. A process that is out of descriptors now makes the note without one (`Entry::create_note`).
And the close's other ranks make it if the stored record still lists their handle. The tests are `paths/failed_close_of_a_cut_off_rank_is_committed_by_another` and `paths/failed_close_of_a_cut_off_leader_is_committed_by_another`.
A tester found that such a process could make a failed write's note and not remove it. It now can: `paths/close_fails_after_a_write_repeated_without_descriptors`.
A failed close costs a barrier, and a read of the record on each rank. Until the record is mended, a writer that joins that draft fails its close. Without a descriptor the way to the note is only looked at,
so one who may write the directory, and swaps a name just then, can have a dangling link with a random name made elsewhere.

**Still open.** Until a rank that knows has had the lock again, other processes act on the old record. If no rank of the failed close could leave a note, they can commit its bytes
(`paths/failed_close_that_can_leave_no_note_is_committed_by_another`). If its handle had changed nothing, they can write in place. After a commit that was not recorded, their calls fail.

This is an argument, and not an attempt. A rank that can change nothing in the file system, and is in no call with the others, looks to them just like one that still has its handle open.
Beside such a handle their close must commit, and cannot wait, since it may stay open for hours. They share one inode with it, so they cannot leave its bytes out.
Only a second channel between a job's separate opens would help, with a sign from each before every commit, as stored files have.
