# `sheaf rm --after` took a goal that had expired for damaged

**Showed.** It gave `SHEAF_CORRUPT` for a checkpoint that a running job had just let expire.

**Found by.** The simulator, on fresh seeds at 58ee616e: `lustre` 7101086 and `flat` 7702874.

**Cause.** The command reads its goal before it has the file's turn, and a file that went meanwhile counted as damage.

**Fix.** Before it reports damage, it looks whether the file has changed, and then says that. To take the turn first would hold up saves for all of the reading.

**Test.** The scenario `expiring-goal`.

**Cost.** None.
