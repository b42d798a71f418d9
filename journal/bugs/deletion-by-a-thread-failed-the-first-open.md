# A thread's deletion made the job's first open fail

**Showed.** Without a name service, a thread deleted a stored file while all ranks made their first open. That got `MPI_ERR_UNSUPPORTED_OPERATION`.

**Found by.** A tester of [the notes of a job without a name](deleted-file-inherits-without-a-name-service.md).

**Cause.** The deletion counted as an open without a name, so the meeting gave the job none.

**Fix.** Deletions are counted apart. They make no collective call, so the meeting waits for them.

**Test.** `stored/deletion_by_a_thread_fails_the_first_open`.

**Cost.** That open waits until the deletion has ended.
