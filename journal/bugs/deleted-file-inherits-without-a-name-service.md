# Under `SHEAF_FROM`, a job without a name forgot what it had deleted or read

**Showed.** Under MPICH with `-nameserver`, one rank deleted the file before the job's first open. In 5 of 8 runs the file that was then created had the other run's bytes.
A rank's read at that time was unknown to a later open by other ranks, which inherited from a newer checkpoint.

**Found by.** A tester of the note that a deletion leaves. A developer found the twin for reads.

**Cause.** The job had no name yet, so the note was left under the process's own, or not at all.

**Fix.** Each process remembers both, and notes them in the meeting that names the job. If one cannot, the job stays without a name, and so writes no stored file, until the next meeting.

An open that creates the file still joins a handle that the job has open for writing, even if that one has found the other run's file since the deletion. To empty the file would drop what that handle has written.

**Test.** `stored/deleted_file_inherits_without_a_name_service`.

**Cost.** One more reduction in a job.
