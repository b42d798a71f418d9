# Filling a folder's reserve aborted a job that had no memory

**Showed.** "memory allocation of 52224 bytes failed", if memory ran out just after a new folder's first open.

**Found by.** `paths/full_heap_aborts_a_thread_or_a_long_job`, on a loaded machine.

**Cause.** The reserve is written in the background, and the futures of its 80 files were collected in one block. The MPI-IO layer keeps room only for blocks under 32 KiB.

**Fix.** Each future is made when its turn comes.

**Test.** `paths/full_heap_aborts_a_job_that_fills_the_reserve`.
