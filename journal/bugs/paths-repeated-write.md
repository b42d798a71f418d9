# On ordinary paths, a close failed although the failed write had been repeated

**Showed.** A write found the disk full. The program freed some room, and repeated it with success. Its close failed.

**Found by.** The outside review.

**Cause.** Any failed write marked the draft for good.

**Fix.** Each rank keeps the bytes of its blocking writes that have failed, and strikes out those that it writes again. After a collective write has failed on any rank, all owe theirs.
Until nothing is owed, a note keeps every handle from committing.

**Test.** `paths/close_fails_after_a_repeated_write`, `paths/repeated_write_is_matched_to_its_bytes`, and `a_failed_write_is_made_good_only_by_writing_all_its_bytes_again`.

**Cost.** One more reduction after each blocking collective write, and a listing of one small directory in each commit. Not measured.

**Nonblocking writes** were left out at first. An independent one that fails in its own call is now owed like a blocking one, and one that has ended no longer makes later failures final
(`close_fails_after_a_repeated_nonblocking_write`, `repeated_nonblocking_write_is_matched_to_its_bytes`).

**The shared pointer and split writes** made every later failure final too. But MPI carries a shared write on only as it does any independent one, or in an ordered write or the close,
whose failures stay final. A split write now counts only until its end (`close_fails_after_a_repeated_write_beside_a_shared_one`).

**A nonblocking collective write** did so too. It now counts only until the wait or test that ends its request, and for good if that is freed (`close_fails_after_a_repeated_write_beside_a_nonblocking_collective`).
That script used to fail the nonblocking write itself, which nothing repeated, so its close was right to fail. It now checks which write has failed.
While one is under way, each wait and test looks through a list of them. Not measured.

**Still open.** MPI may carry on another write within the call that fails, and the layer cannot tell whose bytes were lost. So the close fails as before, and leaves the previous file, if a nonblocking write
was under way.
So it does if a view with gaps was set anew or was written at the pointer, or if another rank or handle repeats the write.
