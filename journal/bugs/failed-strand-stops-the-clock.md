# A strand that gave up hid a stuck one

**Showed.** Both ranks of a job of one node had their files on a stuck target, one in a write and one in its sync. The save never ended.

**Found by.** A review of the strands.

**Cause.** The task's clock was cleared when any strand ended, even by an error, and strands are compared only with those that have succeeded.

**Fix.** Each strand is on the clock until it ends itself, or another succeeds (`aggregator/strand_clock.rs`).

**Test.** `folder/strand_that_gives_up_hides_a_stuck_one`.
