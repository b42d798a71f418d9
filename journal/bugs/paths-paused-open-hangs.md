# OMPIO hung if a rank was paused in its open while other jobs committed the file twice

**Showed.** One rank was paused inside MPI's open of the draft. After two commits by other jobs it was resumed, and the job hung.

**Found by.** The outside review.

**Cause.** The first commit spares a draft that may be being opened, and the second removes it. OMPIO hangs if its open fails on only some ranks.

**Fix.** Under Open MPI a rank that cannot open the draft is given `/dev/null`. MPI's open thus ends on all ranks, which then close the handle and fail together.

**Test.** `paths/paused_open_hangs_after_two_commits`.

**Cost.** One more reduction in each open under Open MPI. Not measured.
