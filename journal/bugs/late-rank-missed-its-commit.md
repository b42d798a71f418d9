# A rank that woke after a purge missed its own commit

**Showed.** One rank got success, and a paused one `SHEAF_PEER_LOST`, after the run's slots were purged and another job had saved.

**Found by.** A tester, which was a language model.

**Cause.** A rank without a slot looked for its commit only in the newest checkpoint.

**Fix.** It looks in the checkpoint that has its number. If that has expired too, nothing is left to find.

**Test.** `folder/rank_that_wakes_after_a_purge_and_another_save_gets_another_outcome`.

**Cost.** None.
