# Taking all aggregators out of the cluster file fails the calls in progress (open)

**Showed.** A save got `SHEAF_UNAVAILABLE` after 28 s. With one aggregator left in the file it succeeded.

**Found by.** A tester of the operator's commands.

**Cause.** An aggregator that is no longer listed ends within 2 s, and a call keeps the list with which it began.

**Fix.** None yet, for lack of time. Such an aggregator could go on until the calls that use it have ended.

**Test.** `servers/dropping_the_aggregators_fails_a_save`, which is expected to fail.
