# A last try made a refusal late

**Showed.** In seed 230099 of `jobs`, one of three disks had failed and another server crawled. A save was refused after 60.1 s.

**Found by.** The simulator.

**Cause.** The opening took 8 s and the first try 11, before the 24 s began. Then each aggregator was waited for until it had failed
once more, which took 10 s, and recording the refusal took 7.

**Fix.** After 40 s without progress, an aggregator that the servers have kept failing for over 20 s is not waited for again.
That mends this call. A later one of the same seed is still late, for [a cause that is open](crawling-server-draws-out-a-save.md).

**Test.** `an_aggregator_that_keeps_failing_gets_a_last_try_only_if_there_is_time`, in `crates/core/src/retry.rs`.

**Cost.** Such a last try might have succeeded, if the servers had just come back.
