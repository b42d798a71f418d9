# `should_stop` succeeded on some ranks and failed on others

**Showed.** Rank 0 was killed while the job asked in a loop. Five ranks first failed in step 361, and two in step 360.

**Found by.** A tester, which was a language model.

**Cause.** Nothing recorded a poll, so a rank that missed the root's answer could only fail.

**Fix.** The store gives a poll one end, but only if a rank gets no answer. A second poll confirms each answer. See [the design](../should-stop.md#one-outcome).

**Test.** `interfaces/should_stop_succeeds_on_some_ranks_and_fails_on_others`, `interfaces/ranks_disagree_on_when_to_stop`. The first fix failed `folder/should_stop_never_returns_in_a_folder_that_turns_read_only` and `folder/should_stop_says_go_on_although_a_flag_is_set`.

**Cost.** Each question takes two polls. After a loss, its error waits for the store too.
