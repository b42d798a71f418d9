# A failure 30 s earlier had a read refused in a short stall

**Showed.** One aggregator was cut off from the servers, and the other did the work. Half a minute later, two disks stalled for 10 s, and the read got `SHEAF_UNAVAILABLE`.

**Found by.** The simulator's `short-stall`.

**Cause.** A gap of under 32 s between two failures counted as a whole slow try of 16 s, although tasks had been getting done in it.

**Fix.** If work got done more than one try after the last failure, the next failure is a new trouble, and the gap counts for 4 s (`core/retry.rs`).

**Test.** `a_short_stall_is_not_added_to_a_failure_after_which_tasks_got_done`.
