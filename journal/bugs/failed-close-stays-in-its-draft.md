# Half of a failed close was committed by the job's next close

**Showed.** The store was out of order during a close, which failed on all ranks. The job later opened the file, appended and closed. That checkpoint had
the synced half of the failed version. With separate opens, `MPI_Finalize` waited for ever for the open that had failed.

**Found by.** The outside review.

**Cause.** A failed open ends its draft by leaving it. That was tried once, in the same outage. The open stayed a member, in use, and the next open joined it.

**Fix.** A departure that the store has not confirmed is remembered by every rank of the open. Each finishes it before it next opens, commits or follows
that file, and fails if it cannot. Rank 0 also repeats it in the background, for the job's other processes.

**Test.** `stored/half_of_a_failed_close_is_committed_later` and `stored/finalize_waits_for_an_open_that_has_failed`, in `testing/regressions`.

**Cost.** One more reduction in each open and close. After such a failure, an open fails for as long as the store does not answer.

**Attacked.** [A process outside the failed open](failed-close-committed-from-outside.md) could still commit it, and there was [a twin](failed-close-beside-another-handle.md)
in the close of a handle that is not its open's last. In some fifty runs with up to 20 failing calls at a random place, the next open by one of the ranks never committed a part of a failed close.
