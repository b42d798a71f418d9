# On ordinary paths, a fault in a close leaves its handle in the job's record

**Showed.** A close failed in a passing fault. The job's next save committed that close's bytes, all later saves wrote in place, and a crash tore the file.
If the fault came after the commit, the job's later opens or its next close failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** A tester of the clients.

**Cause.** A close tries once to take the job's lock and to store the record, and nothing remembers a failure.

**Still open.** `paths/fault_in_a_close_leaves_a_ghost_handle` and `paths/failed_close_of_a_cut_off_rank_is_committed_by_another` show it.

**Tried, and undone** (9810c45e). What was left undone became a *chore*, which a thread repeated, and which each rank finished before its next open of the file.
A close that had no lock left the draft later. One that could not store the record kept the lock until it had. That passed the first script, and caused four new bugs:

- The late departure of an idle handle committed half a save over the previous checkpoint (`paths/late_departure_commits_half_a_save`).
- A rank that could not write kept the lock, so a healthy rank's close waited for ten minutes or more, and failed (`paths/sick_rank_keeps_the_jobs_lock`).
- A clean exit cut off the thread's copy back, and tore the file's other hard link (`paths/exit_cuts_a_late_copy_back`).
- Each close in a removed directory left a thread, and a chore that could never be done (`paths/removed_directory_leaves_a_chore_for_ever`).

Those four scripts now guard the next attempt.

**Left to try.** A late departure that only lowers the counts and spoils the draft: it never commits, copies or deletes, holds no lock between its tries, and ends when the directory has gone.
A close that has committed and could not store that needs more, since others act on the old record meanwhile. They could learn of the commit from the inode that has the file's name.
Neither helps while a rank is cut off. It has no way to tell the others: they are in no call with it, and a commit cannot wait for handles that may stay open for hours.
