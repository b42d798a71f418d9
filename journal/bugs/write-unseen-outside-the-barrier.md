# A rank outside the writer's barrier read old bytes

**Showed.** Rank 0 wrote, and made a barrier with rank 1. Rank 2 heard of that, and read the old bytes with success.

**Found by.** A tester of the connectors.

**Cause.** Only the ranks that entered a barrier looked for a newer revision.

**Fix.** Such a writer adds one to a count at rank 0, and waits out a lease. A reader asks for the count once in a lease at most (`crates/file/src/news.rs`).

| option | why it lost |
| --- | --- |
| ask before every read | small reads took 200 times as long |
| the writer tells each rank | every rank would have to listen, and the messages grow with the square of the ranks |

**Test.** `stored/write_is_not_seen_outside_the_writers_barrier`.

**Cost.** The lease is 2 ms, or 0.1 ms for each rank. A barrier of only some ranks takes that much longer after an independent write.
Independent reads through a handle for writing cost one request to rank 0 in each lease, and wait for it if it is paused.
At first such a barrier [waited for a rank 0 without descriptors](barrier-waited-for-a-rank-without-descriptors.md).
