# A copy that was killed after its commit lacked its pin

**Showed.** `rm --after` in the archive removed it without a refusal.

**Found by.** A tester, which was a language model.

**Cause.** The commit gave it the pin of `SHEAF_KEEP_EVERY`, and a second step the pin by hand.

**Fix.** The commit of a copy gives the pin by hand, and the second step has gone.

**Test.** `folder/copy_that_dies_after_its_commit_is_not_pinned_by_hand`.

**Cost.** None.
