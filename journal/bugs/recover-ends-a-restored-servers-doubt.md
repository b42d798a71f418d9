# `sheaf recover` ends a restored server's doubt

**Shows.** If one restored server has run beside the newer catalog, a later `sheaf recover` deletes the whole backup. Restore that server again first.

**Found by.** A tester.

**Cause.** The recovery takes that server's newer copy and counts no change as durable, so the others see no gap.

**Open.** No fix has been tried, for lack of time.

**Test.** `servers/recover_ends_a_restored_servers_doubt`, expected to fail.
