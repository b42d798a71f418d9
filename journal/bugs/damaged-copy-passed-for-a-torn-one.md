# A damaged copy of the catalog passed for a torn one

**Showed.** The catalog was lost, and one bit flipped in each server's copy. `sheaf recover` took what lay before the damage, or the older file, and 18 of 36 objects were deleted.

**Found by.** A developer.

**Cause.** A record with a wrong checksum counted as a write that a crash had torn, and so as never confirmed. A running server, which knew better, still judged what it had lost by the damaged file.

**Fix.** After each sync a server writes how far its copy goes into a third file, `catalog.m`. A copy that is behind that mark counts as [lost](lost-copies-passed-for-a-new-cluster.md).
A running server whose file has less than it has confirmed sets its objects aside before it follows another history.

At first the mark was not synced, so damage to the last commit before a power cut still passed for a tear. It is now synced before any change to a file's record is confirmed.

**Test.** `servers/damage_behind_an_unsynced_mark_passes_for_a_tear`, `servers/damaged_copy_passes_for_a_torn_one`, `servers/copy_that_rots_under_its_server_deletes_objects`; `no_damaged_record_passes_for_a_torn_one`, `no_crash_passes_for_damage`.

**Cost.** One more file in a server's folder, and one write of a block for each update of its copy. A commit waits for a second sync on each server.
With the other fixes of servers, a save of 2 GB or of 8 MB takes 7 to 9% longer, which may be noise ([measured](../cost-of-fixes.md#after-the-last-fixes)).
