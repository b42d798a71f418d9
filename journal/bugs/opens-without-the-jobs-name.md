# A job's opens did not all have one name

**Showed.** With no name service, a write that was synced and closed on an ordinary path was lost, and a rank read old bytes of a stored file. A write was lost in the same way
through any handle that had been left to MPI. With threads, a job got two names, and its ranks failed each other's closes.

**Found by.** The outside review.

**Cause.** An open by all ranks named the job, and began a draft, with no regard for handles that were open already or were in the middle of an election.

**Fix.** That open gives no name [while any such handle is open](../job-names.md#opens-that-have-no-name), and begins no draft of a file that one of its ranks is writing past Sheaf.
A stored file cannot be opened for writing without a name.

**Test.** `test_nameless.py`, `test_a_file_that_one_handle_has_left_to_mpi_is_not_made_a_draft_by_the_next`, and `testing/regressions/paths/threads_give_a_job_two_names`.

**Cost.** Availability: without a name service, a stored file that only some ranks write needs `SHEAF_EVERY_RANK=1`. One more reduction for each open of an ordinary path. Not measured.
