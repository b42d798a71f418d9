# A late note of rot marked a sound checkpoint

**Showed.** `sheaf verify` met rot and was paused. The file was removed, and the same number saved again. The note then went into the new checkpoint, which no longer counted towards `keep`.

**Found by.** The simulator, in `flat` 1536.

**Cause.** `note_rot` knew the checkpoint only by its number.

**Fix.** If the damage names a file, the checkpoint must have written or hold that.

**Test.** That seed, for as long as it stays the same run.
