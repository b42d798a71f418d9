# A thousand ordinary files aborted MPICH

**Showed.** Under `MPI_THREAD_MULTIPLE`, 1,100 open files ended the job with "Too many communicators".

**Found by.** The outside review.

**Cause.** Files cannot share a communicator if threads may use them at once, so each had a second one.

**Fix.** Past 64 open files, a file keeps only its group and a random tag. `MPI_Comm_create_group` makes a communicator of them for each collective step.

**Test.** `testing/regressions/paths/many_files_abort_mpich`, and `test_writing_files_that_have_no_communicator_of_their_own`.

**Cost.** Each collective call on such a file takes a few more reductions. Not measured.
