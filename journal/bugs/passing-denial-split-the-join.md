# One passing denial split a join

**Showed.** One call to the folder gave `EACCES` on one node. Its ranks got `DENIED`, and the others waited for `SHEAF_LATENESS` and got `PEER_LOST`.

**Cause.** A leader gave up at its first look at the folder, or after two or three writes. Until it has met the others, it cannot tell them.

**Fix.** In a job of several ranks, a leader tries twice a second, and gives up only on a denial that has lasted: 10 s at its first look, 5 s in a write.
A node that is denied for longer than that, while others are not, still looks to them like one that is late. So does one that lacks the folder.

**Test.** `folder/passing_denial_splits_the_join`.

**Cost.** Several ranks that may not even enter the folder get `DENIED` after 10 s, and not at once.

**Found by.** The recorded check, with more kinds of error.
