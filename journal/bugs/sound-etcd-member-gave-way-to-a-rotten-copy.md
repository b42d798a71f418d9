# A sound etcd member gave way to a rotten copy

**Showed.** One bit flipped in the head's value on one member while the cluster was down. After the start all three had it, and calls failed until `sheaf recover`.

**Found by.** A tester. The fix for [split members](flipped-version-in-etcd-splits-the-members.md) had caused it.

**Cause.** The third member starts anew with the leader's database. If the damaged member led, two had the damage, and the sound one discarded its disk for differing from both.

**Fix.** Members compare only the head's version. A wrong value fails its checksum, so reads go to another member, and the next swap mends it.

**Test.** `servers/sound_etcd_member_is_replaced_by_a_rotten_copy`.

**Cost.** None.
