# The limit on threads ended the job

**Showed.** A save at the user's limit of processes gave `SHEAF_PEER_LOST`, which is final, although no rank had died.

**Found by.** The outside review.

**Cause.** tokio panics if it has no thread for blocking work, and can start none.

**Fix.** That panic is caught, and the caller does the work. From then on the process uses the threads that it has for a limit on memory,
which stay once they have started.

**Test.** `interfaces/thread_limit_ends_the_job`.

**Cost.** tokio's message is printed once. While there is no thread, a slow file system holds up the rank's other tasks. Each piece of
blocking work takes one more allocation.
