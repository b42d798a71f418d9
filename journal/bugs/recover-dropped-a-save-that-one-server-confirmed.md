# `sheaf recover` dropped a save that one server had confirmed

**Showed.** Three of four servers died just before a commit. They were given up with `--without`, and the save succeeded. The catalog was lost, and the three returned.
`sheaf recover` took their copy, and they deleted the save's stripes. Without `--without` the save was not confirmed, but the fourth server set its objects aside needlessly.

**Found by.** A tester, in [the fix for restored backups](recover-preferred-one-newer-server-to-a-backup.md). No release has it.

**Cause.** That fix took a change that only one server of four has for one that was never durable. Giving servers up makes it durable, and no copy shows that.

**Fix.** An older copy is preferred only if no server of its own list has more. So only servers that were added since are overruled.

**Test.** `servers/recover_drops_a_save_that_one_server_confirmed`.

**Cost.** A backup that is put back on only three of four servers, against the guide, is again deleted unless the fourth is named in `--without`. The copies look the same in both cases.
