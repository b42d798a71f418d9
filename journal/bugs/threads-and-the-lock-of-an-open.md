# Threads deadlocked on an open's lock, and a barrier that avoided it showed nothing

**Showed.** Two threads with a handle each on one stored file hung in their first collective writes. At `MPI_THREAD_MULTIPLE`, a barrier beside a
nonblocking call left the rank's writes unpublished, so other ranks read old bytes.

**Found by.** The outside review.

**Cause.** A process's handles share one state, whose lock was held while a collective call waited for other ranks. Two calls could each hold it on a
different rank. A barrier could not risk waiting for it, and so skipped a file that was in use.

**Fix.** `lock_together` takes the lock only once all ranks have entered the call, and first on the open's rank 0. So all ranks make their calls in one order,
and every holder finishes. A barrier now waits for the lock. It also has the rank look at the draft afresh once the barrier is over.

**Test.** `stored/threads_with_a_handle_each_hang` and `stored/barrier_beside_nonblocking_call_shows_nothing`, in `testing/regressions`.

**Cost.** Two more reductions in each collective call on a stored file. Not measured.
