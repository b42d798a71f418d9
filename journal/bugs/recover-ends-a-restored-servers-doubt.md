# `sheaf recover` ends a restored server's doubt

**Showed.** If one restored server had run beside the newer catalog, a later `sheaf recover` deleted the whole backup.

**Found by.** A tester.

**Cause.** The recovery takes that server's newer copy and counts no change as durable, so the others see no gap.

**Fix.** The recovered catalog calls durable what its source [still doubts](restored-servers-deleted-their-backup.md). So the others find the same gap, and all set the backup aside.

**Test.** `servers/recover_ends_a_restored_servers_doubt`.

**Cost.** `CopyDescription` has a new field (protocol 19). The recovery still gives the newer state, so the backup is [set aside](../../docs/deploy.md#checkpoints-that-were-set-aside), and not read at once.
