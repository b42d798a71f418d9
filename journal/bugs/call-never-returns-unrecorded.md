# In a folder that turned read-only or kept failing, calls never returned

**Showed.** Under a running job the file system answered every change with `EROFS` or `EIO`. A save, and even a read, waited for as long as that lasted.

**Cause.** No rank was told an outcome before it was recorded in the folder, where a rank that loses its coordinator looks for it.
The simulator then showed a second: the renewal of a lease retried without end, which passed for a folder that hangs, and so stopped the clock for a refusal.

**Fix.** After 22 s of that, a coordinator that has not asked for the commit warns every rank by a roll call, and then refuses the call without a record (`store/folder/refusal.rs`).
Whoever gives a call up first fills one more slot, with the refusal if it was warned. So ranks agree whether or not the roll call ended. A call that may have committed, or that has lost a rank, still waits, as promise 2 asks.
A renewal now tries once, and the 22 s count from the first that failed. Nor is the cause of a failed read sought then, which took 50 s more.

**Test.** `folder/call_never_returns_in_a_folder_that_turns_read_only`. The simulator no longer allows a call more time because the folder fails, except in those two cases.
In `--scenario unrecorded` it fails for minutes and a rank is lost as the refusal spreads. The deliberate bug `NoRollCall` then splits the outcome.

**Cost.** One more small synced file when a job loses a rank. A read that would have outlasted a long outage now fails.

**Found by.** Reading, while fixing [the same wait over a quota](call-never-returns-over-quota.md).
