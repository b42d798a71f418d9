# Taking all aggregators out of the cluster file failed the calls in progress

**Showed.** A save got `SHEAF_UNAVAILABLE` after 28 s. With one aggregator left in the file it succeeded.

**Found by.** A tester of the operator's commands.

**Cause.** An aggregator that was no longer listed ended within 2 s, and a call keeps the list with which it began.

**Fix.** If the file lists no aggregators, each goes on until no coordinator has been connected to it for 6 s (`aggregator/src/standalone.rs`).

**Test.** `servers/dropping_the_aggregators_fails_a_save`.

**Not covered.** If one edit replaces all aggregators by others, the old ones still end at once.
