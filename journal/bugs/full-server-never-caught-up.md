# A full server that had been away never caught up

**Showed.** One of four servers missed a save, and another died. The first returned to a disk on which no file could be made. It never followed the catalog, so `sheaf rm` was refused.

**Found by.** A tester, in the [fix for partly restored clusters](restored-servers-deleted-their-backup.md), before that was merged.

**Cause.** That fix stores a doubt although there are enough witnesses, and the server could not go on without that file.

**Fix.** If there are enough witnesses and no room, the doubt is kept in memory alone (`crates/server/src/restored.rs`).

**Test.** `servers/full_server_that_was_away_never_catches_up`.

**Cost.** A restart forgets such a doubt, so a restored server on a full disk may then count as an old disk.
