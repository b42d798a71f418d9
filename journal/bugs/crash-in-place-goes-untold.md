# A crash tore a path that was written in place, and the restart read it

**Showed.** Two ranks each opened a file by themselves. One closed, and the job died while the other wrote. The restart read half a save with success.
So it did if the file had been left to MPI, as on NFS or a full disk.

**Found by.** The recorded check, which then avoided the case. A tester of the known bugs wrote its script.

**Cause.** Only a file that must keep its inode had a copy, and only a copy stops a restart.

**Fix.** A commit that leaves other writers first makes the old file the job's copy, by a link. The last writer retires it, as for any file that is written in place.
The first version did so for any other writer. An old test then showed that one leaked handle stopped every restart, and that the copy was from before all the job's saves.
So a handle now enters the record before its first change. An idle one counts only if both it and the one that closes have just some of the ranks. Any other copies the file if it comes to write.
[A later fix](idle-handle-discards-whole-saves.md) narrowed that. Where there is no old file or no room, an empty mark stands in for the copy.

| option | why it lost |
| --- | --- |
| commit only at the last close | a close that succeeds must have its bytes at the file's name |
| copy at the next write after the commit | that write may be under way already, and the rename itself shows half a save |
| keep the job's record for a file on NFS | ranks read it without the lock, and may see an old one |
| refuse a save that has no room for a copy | the program works without Sheaf |

**Test.** `paths/crash_after_the_first_of_two_closes_tears_the_file`, `paths/crash_in_place_goes_untold`.

**Cost.** One more change to the record for each open that changes a file. Four more syncs of directories for such a commit, and other jobs cannot open the file until its last writer has closed.

**Tried and undone.** A file that is left to MPI got a *guard*: its leader copied it at the open, and the job's last close retired the copy. That broke programs that had worked.
The copy [took the room of the save](guards-copy-takes-the-room.md). [An abort](abort-under-a-guard-stops-the-next-job.md), or a file left open at `MPI_Finalize`, stopped the next job.
Beside [an idle handle](idle-handle-discards-whole-saves.md), the restart's command undid whole saves. Nor did it help a job with no name, which cannot tell its own copy from a dead job's.

**The second guard** (`crates/paths/src/guard.rs`) answers each of those.

- It copies at a handle's first change, and follows a draft's rules for when a save ends. It has a record of its own for that, on which it acts only under the lock.
- A write that lacks room turns the copy into a mark.
- An abort puts the copy back, and `MPI_Finalize` retires it. Only a failed write, an unfinished HDF5 file or a crash leaves it.
- A job with no name goes by what its launcher calls the launch.

Its tests are `paths/crash_of_a_file_that_is_left_to_mpi_goes_untold` and `paths/crash_without_a_name_service_tears_the_file`. It has not run on real NFS.
It costs a copy by one rank for each such save, whose close now syncs, and fails after a failed write. Where a full disk shows only at the sync, the copy's room can fail a save.
There is still no guard if the directory cannot be written, the ranks reach the file by different links or disks, or neither MPI nor the launcher names the job.
`paths/crash_tears_a_file_in_a_closed_directory` and `paths/crash_of_a_job_without_any_name_tears_the_file` show the first and the last, and are expected to fail.
