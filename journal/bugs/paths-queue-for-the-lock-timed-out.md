# On ordinary paths, ranks gave up in a queue that was moving

**Showed.** Every rank opened one file on `MPI_COMM_SELF`. With slow turns, 13 of 24 opens failed after 600 s.

**Found by.** The outside review.

**Cause.** The time limit was for the whole wait, and not for one holder of the job's lock.

**Fix.** It starts again whenever the lock has a new token. The pauses between looks still grow with the whole wait.

**Test.** `paths/queue_for_the_lock_times_out`.

**Cost.** None.
