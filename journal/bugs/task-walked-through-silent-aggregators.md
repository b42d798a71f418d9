# A task walked through a rack of silent aggregators

**Showed.** With the first 24 of 64 aggregators silent, a save of 4 MiB went to one after another, and was refused before it came to a sound one.

**Found by.** A tester, which was a language model.

**Cause.** Only aggregators that had a task were probed, so each silent one was found only by giving it the task.

**Fix.** Once a busy aggregator is quiet, all are probed, once in a dispatch (`coordinator/dispatch/quiet.rs`).

**Test.** `outages/task_walks_through_a_rack_of_paused_aggregators`.
