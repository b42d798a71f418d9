# Many readers broke the aggregator's memory

**Showed.** 280 jobs read a file that 256 nodes had gathered. The aggregator peaked at up to 294 MB, of 256.

**Found by.** The outside review.

**Cause.** Tasks waited for a turn with their cells' images, outside all budgets.

**Fix.** Waiting tasks have 8 MiB between them, half of it for each job's first (`aggregator/waiting.rs`). A task that finds no room gets the new error `Busy`.
Its coordinator revokes only that grant, and tries again after 0.1 to 2 s.

On an overloaded machine some of its reads then failed, probably for [a lease that lapsed](lease-lapsed-while-an-outcome-lost-races.md).
With that fixed, it held in five runs of five, with five to eight runnable threads for each core.

**Test.** `servers/many_readers_break_aggregator_memory`, which now peaks at about 135 MB; `tasks_that_have_no_room_to_wait_in_are_refused`, `a_busy_aggregator_keeps_its_other_grants`.

**Cost.** A new error in the protocol. At a crowded aggregator tasks are sent several times, and jobs are no longer served in the order in which they came. Not measured.
