# Rot that the search for room has found counts towards `keep`

**Showed.** With `SHEAF_KEEP=1` a job was killed just after its second commit, and that checkpoint rotted. The next save found the folder full, read it, and got `SHEAF_NO_SPACE`, with no word of the rot. With more room and `SHEAF_KEEP=2`, a save then kept the rotten checkpoint and removed the whole one. Had `sheaf verify` found the rot, both would have stayed.

**Promise.** Row 41.

**Found by.** A tester of the clients.

**Cause.** `read_back_kept` in `store/src/folder/read_back.rs` gave `SHEAF_CORRUPT` to `expire_overdue`, which only logged it, and left no note of the damage.

**Fix.** `Change::confirm`, its only caller, notes the damage as a failed read does, and warns of it with the same advice. That covers the expiry after a commit too. The save still gets `SHEAF_NO_SPACE`, since the older checkpoint must stay.

**Test.** `folder/rot_found_in_the_search_for_room_counts_towards_keep`.
