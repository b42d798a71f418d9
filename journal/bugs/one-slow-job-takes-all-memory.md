# One slow job holds up another's large save (open)

**Showed.** One node of a job had a link of 10 Mbit/s. Another job's save of 128 MiB through the same aggregator, which takes 1 s alone, had not ended after 60 s.
If that node is stopped altogether, it takes 4 s. Nothing is lost. f2a3dec does the same.

**Found by.** A tester of the core. The test of [the earlier fix](slow-jobs-held-up-others.md) saves only 4 MiB.

**Cause.** This is read from the code, and no patch has confirmed it. An aggregator shares its turns fairly, but its memory goes to whoever asks first (`Budget`, in `net/src/buffer.rs`), and nothing else bounds a task's pipeline.
So the slow job's tasks take all the windows, and the healthy job gets one for each that the slow node finishes. It has a turn, so it recalls nothing. The slow node answers now and then, so it has not stalled.

**Fix.** None has been tried. Each job needs a share of the windows and of the memory in transit. That changes the timing of every call, and must leave each task enough to finish.

**Test.** `outages/one_slow_job_holds_up_a_large_save` is expected to fail. It takes 83 s.

**Cost.** None.
