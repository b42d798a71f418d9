# A handle was dead from birth if another thread closed the file as it was opened

**Showed.** Two threads each opened, wrote and closed one stored file. One handle in five failed all its calls.

**Found by.** The outside review.

**Cause.** An open chose the open to share, let go of its lock, and then added its handle. The other thread's close could end that open in between.

**Fix.** The choice is checked again, and the handle added, under one lock.

**Test.** `stored/open_beside_another_threads_close_fails`, in `testing/regressions`.

**Cost.** One more reduction in an open that shares another.
