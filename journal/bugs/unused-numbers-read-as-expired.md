# Old numbers that were never used read as expired

**Showed.** After 49,151 checkpoints whose numbers were the squares, number 2 gave `SHEAF_EXPIRED`. No bytes are wrong or lost.

**Found by.** The review.

**Cause.** A file's record holds 16,384 series of expired numbers, and joins the oldest beyond that.

**Fix.** No record of a bounded size can hold every set of numbers, so either of `SHEAF_EXPIRED` and `SHEAF_NOT_COMMITTED` could be false there.
A read of such a number is refused with `SHEAF_INVALID`, and told that the checkpoint "is gone, if it ever existed".

**Test.** `an_old_number_that_was_never_used_is_not_called_expired`, in `crates/core/src/records.rs`.

**Cost.** A number of that age that was used is refused likewise.
