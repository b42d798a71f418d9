# `sheaf recover` ends a restored server's doubt

**Showed.** If one restored server had run beside the newer catalog, a later `sheaf recover` deleted the whole backup.

**Found by.** A tester.

**Cause.** The recovery takes that server's newer copy and counts no change as durable, so the others see no gap.

**Fix.** The recovered catalog calls durable what any server [still doubts](restored-servers-deleted-their-backup.md). So the others find the same gap, and all set the backup aside.
At first only the source's doubt counted. A tester showed that the source may be a server that was not put back, and has none.

**Tests.** `servers/recover_ends_a_restored_servers_doubt`, `servers/recover_ends_a_doubt_beside_a_server_that_was_left_out`.

**Cost.** `CopyDescription` has a new field (protocol 19). The recovery still gives the newer state, so the backup is [set aside](../../docs/deploy.md#checkpoints-that-were-set-aside), and not read at once.
