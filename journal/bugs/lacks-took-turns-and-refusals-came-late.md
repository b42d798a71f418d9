# Lacks took turns, and refusals came late

**Showed.** Calls were refused after 64 and 93 s. Another got `SHEAF_NO_SPACE` beside one full server, although a slow one would have taken its stripes.

**Found by.** The simulator, on fresh seeds at 58ee616e: `strands` 7700393, `drafts` 7100014 and `jobs` 7115637.

**Cause.** Each limit watched one lack, and began again when the lack changed. A server that had once been late was avoided for good.

**Fix.** [One deadline](../one-deadline.md), which also has the options that lost. A late server is used again once a task fails without it.

**Test.** `crates/core/src/retry/tests.rs`, and `the_deadline_ends_what_each_other_limit_excuses` in the model. Only the seed shows the late server.

**Cost.** A call that has lacked one thing or another for 40 s is refused, although it might have succeeded later.
