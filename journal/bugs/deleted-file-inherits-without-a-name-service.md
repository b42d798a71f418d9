# Under `SHEAF_FROM`, a deleted file can still inherit (open)

**Showed.** Under MPICH with `-nameserver`, one rank deleted the file before the job's first open. In 5 of 8 runs the file that was then created had the other run's bytes.
So it has if the job keeps open a handle that it opened, without creating, after the deletion.

**Found by.** A tester of the note that a deletion leaves.

**Cause.** The job has no name yet, so the note is left under the process's own. In the second case the new open joins a draft that has inherited.

**Fix.** None yet, for lack of time. The open could ask whether any of its ranks has deleted the file, as it does for reads.

**Test.** `stored/deleted_file_inherits_without_a_name_service`, which is expected to fail.

**Cost.** None.
