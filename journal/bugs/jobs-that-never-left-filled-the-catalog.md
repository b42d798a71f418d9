# Jobs that never left filled the catalog

**Found by.** A review of the fix for [a large catalog](large-catalog-never-saved-again.md).

**Showed.** A job that ends without leaving keeps its record for 180 days, with its last outcome, which may hold a file's attributes. About 2,100 such jobs, or half a million
ordinary ones, take the records past 256 MiB. After a restart nothing can then be saved or removed.

**Cause.** Only the records of files were counted, and those of runs are read together with them.

**Fix.** The head counts the runs' bytes too. Above 32 MiB maintenance forgets runs that have not changed for ten minutes: those that are lost first, then the oldest. Above 64 MiB a join gets
`SHEAF_NO_SPACE` on all ranks. So does `sheaf export`, which is a job. `ls`, `rm`, `verify` and `recover` still work.

**Test.** `servers/jobs_that_never_leave_fill_the_catalog`; `room_is_made_from_lost_runs_first_and_then_from_the_oldest_but_never_from_new_ones`.

**Cost.** A new field in the head. While room is short, a live job that has been idle for longer than all the dead ones can get `SHEAF_PEER_LOST` at its next call ([more](live-job-forgotten-for-room.md)). So does a rank that has been away for
ten minutes with its outcome still to learn, whatever the others got: it has long counted as dead.
