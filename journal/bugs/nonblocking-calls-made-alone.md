# Nonblocking collective calls had different outcomes, and half of a failed one was committed

**Showed.** With a rank 12 s late, a bad offset failed the call on that rank only, and a read gave zeros for its bytes. A small read that met damage failed on one
rank. In atomic mode a write failed on all ranks, and the close committed one rank's half.

**Found by.** The outside review.

**Cause.** Ranks made the call alone if it was small, if one was 10 s late, or if they could not all get the lock. They did not agree afterwards.
In atomic mode each writes before they agree, and nobody noted that as a loss.

**Fix.** The ranks' threads make every call together. If a rank has not come after 10 minutes, the call fails on all. Whether the ranks can use rank 0's hub
is settled at the open. If not, each moves its bytes at the start, and an `MPI_Iallreduce` gives all one outcome. Any write that may have been made in part
fails the close, in blocking calls too.

Agreeing through MPI after a thread has moved the bytes would hang right programs. A rank that waits in `MPI_Recv` could never begin that reduction.

**Test.** `stored/late_nonblocking_call_has_two_outcomes`, `stored/small_nonblocking_read_fails_on_one_rank`, `stored/failed_atomic_write_is_committed` and
`stored/nonblocking_calls_without_a_hub_have_one_outcome`, in `testing/regressions`.

**Cost.** A small call takes some tens of round trips to rank 0, where it took one. On several machines, each rank connects once to rank 0 at its first open, which takes
20 s if a firewall drops that. A program that waits for a call before another rank can start it, which MPI forbids, now gets an error after 10 minutes.
So do the others if a rank loses its way to rank 0 between the open and its first call. None of this is measured.
