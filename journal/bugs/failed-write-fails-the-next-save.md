# A failed write failed the next save too

**Showed.** A save returned after a failed write, without closing its handle. The next save emptied the file and wrote all of it, and its close failed.

**Found by.** The outside review.

**Cause.** It joined the first save's draft, which was marked as lacking a write for good.

**Fix.** A resize to nothing takes the mark away, since it would have erased that write. Giving each later open a new draft would have shown it old bytes in place of the job's own.
At first that let a program which emptied the file only to free its room commit an empty file over the good one. So such a draft must have bytes again by the close.

**Test.** `testing/regressions/paths/leaked_handle_fails_the_next_save`, `emptied_draft_replaces_the_good_file`, and `emptying_a_draft_makes_up_for_earlier_failures_and_for_no_later_one`.

**Cost.** One more reduction for each resize, and a look at the mark for one to nothing. Not measured.

A write that is only repeated has [an entry of its own](paths-repeated-write.md).
