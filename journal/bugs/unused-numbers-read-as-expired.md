# Old numbers that were never used can read as expired (open)

**Showed.** After 49,151 checkpoints whose numbers were the squares, number 2 gave `SHEAF_EXPIRED`. No bytes are wrong or lost.

**Found by.** The review.

**Cause.** A file's record holds 16,384 series of expired numbers, and joins the oldest beyond that.

**Fix.** None is possible for the status. No record of a bounded size can hold every set of numbers, and a store of its own would only move the bound. Past it, a number may or may not
have been committed, and no status says so. To refuse saves at the limit would be worse. The message no longer says that such a checkpoint was reclaimed, but that it "is gone, if it ever existed".

**Test.** `an_old_number_that_was_never_used_is_not_called_expired`, in `crates/core/src/records.rs`, which is expected to fail.

**Cost.** None.
