# Repairs kept a hopeless MPI-IO read going

**Showed.** With one server rotted, one hung and one slow, `MPI_File_read_at` failed after up to 138 s, where `sheaf_read_all` took 30 to 34 s.

**Found by.** The outside review.

**Cause.** After an error the read moved on to the draft's newest revision, with a new 24 s. Each repair makes a revision.

**Fix.** A read that has used up its time gets one more try, on the newest revision, and no retry.

That try began at the read's start, and took up to 22 s more to come to the bytes that were lost, past disks that stalled. Ten runs ended after 30 to 52 s,
and two on a busy machine after 62 and 63. So the try now begins with the bytes at which the read was given up. Ten runs of a debug build then ended
after 29 to 48 s. No run of either ten passed 60 s, so it is not shown that this ends the late ones.

**Test.** `testing/regressions/outages/mpi_read_refused_late.py`.

**Cost.** A read that has failed for 24 s no longer waits for a second repair, which might have saved it.
