# Retired servers that were down passed for lost

**Showed.** Servers that had only been away set all their objects aside, because three retired ones had not started yet. One whose cluster file lacked three servers freed no space.

**Found by.** A tester, in the [fix for partly restored clusters](restored-servers-deleted-their-backup.md), before that was merged.

**Cause.** The search for lost checkpoints took a retired server's silence for a loss, and waited for servers that it could not ask.

**Fix.** Those are neither counted nor waited for (`crates/server/src/losses.rs`).

**Test.** `servers/retired_servers_that_start_late_pass_for_lost`.

**Cost.** A restored server that is retired and down does not count towards those that are more than parity covers.
