# Without a quorum, a sync through MPI-IO waited for ever

**Showed.** Three of six servers died while a stored file was open. A small write and a sync, a close or `MPI_Finalize` did not return until they were back.

**Found by.** The outside review.

**Cause.** A change waited without limit if it needed durable copies, which was taken to mean that it may have committed. A draft's revisions and stages need such copies, and commit nothing.

**Fix.** The two rules that may have committed say so. All others are refused in time, and the open then counts as having lost a write.

**Test.** `outages/mpi_sync_without_quorum_hangs`, in `testing/regressions`.

**Cost.** A sync no longer outlasts an outage of more than about 25 s. It fails, and so does the close.
