# An exception on one Python rank put it out of step

**Showed.** A signal's handler raised during a save. The save was committed, but that rank got `Invalid`, and the next save failed on all. A
name that UTF-8 cannot hold, on one rank, had the same end.

**Found by.** The outside review.

**Cause.** Any exception was taken to mean that the call had not been entered, so the rank made one call too many. With the odd name, the
refusal itself raised, and the rank made one too few.

**Fix.** The native job counts its calls, and keeps the last status. A rank refuses only the call that the others are entering, also between
the two calls of a load. The refusal's text is always encodable.

**Test.** `interfaces/python_signal_fails_a_committed_save` and `interfaces/python_exception_puts_a_rank_out_of_step`.

**Cost.** None.

**Attacked.** A timer's handler raised on one of two ranks at random moments of 198 saves, background saves and loads. After each, the next
save succeeded on both, and both had got `Invalid` equally often.
