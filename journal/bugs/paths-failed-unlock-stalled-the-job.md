# On ordinary paths, a failed unlock stalled the job

**Showed.** The file system refused three removals within microseconds. The job's next call waited 600 s for a lock that the same process had left.

**Found by.** The outside review.

**Cause.** The release was tried three times with no pause, and nobody else may break the lock.

**Fix.** A thread goes on trying, with growing pauses, for as long as the job's other ranks would wait.

**Test.** `paths/failed_unlock_stalls_the_job`.

**Cost.** None without the fault.
