# `should_stop` succeeded on some ranks and failed on others

**Showed.** Rank 0 was killed while the job asked in a loop. Five ranks first failed in step 361, and two in step 360.

**Found by.** A tester, which was a language model.

**Cause.** Nothing recorded a poll, so a rank that missed the root's answer could only fail.

**Fix.** The store gives a poll one end, but only if the root says to stop or a rank gets no answer. See [the design](../should-stop.md#one-outcome).

**Test.** `interfaces/should_stop_succeeds_on_some_ranks_and_fails_on_others`, and `interfaces/ranks_disagree_on_when_to_stop`.

**Cost.** An answer of "stop" takes one record, and waits for the store. After a loss the job may take one more step, and its error waits for the store too.
