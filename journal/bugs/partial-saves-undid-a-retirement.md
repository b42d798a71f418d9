# Partial saves undid a retirement

**Showed.** Two servers were retired during a partial save, and `sheaf status` showed full redundancy. The save then succeeded, and could not be read without those two.
Their folders still had sealed objects, so an operator who followed the whole guide was safe. And while a job kept making partial saves, a retired server was never drained.

**Found by.** A tester of saves and reads.

**Cause.** A partial save inherits from the record that it held at its open, so its commit brought back the parts that a repair had moved meanwhile.
[A close](commit-went-by-an-old-list-of-servers.md) moved such parts itself, but a save was excused those that it only inherits.

**Fix.** A save counts every part on a retired server as lacking, as a close does (`on_retired_servers`).

**Test.** `stored/partial_saves_keep_a_retired_server_in_use`. The unreadable save was shown, and rerun after the fix, with a script that depends too much on timing to be kept.

**Cost.** A partial save that begins before a retired server is drained moves what it inherits there, which may repeat the work of a repair. No time was measured.
If the groups no longer fit on the servers that are left, it needs room for another copy of what it inherits, and without that gets `SHEAF_NO_SPACE`.
That room comes [on top of the repair's](partial-save-and-repair-fill-the-disks.md).
