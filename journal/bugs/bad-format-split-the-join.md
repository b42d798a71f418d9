# One rank's bad `SHEAF_FORMAT` or `SHEAF_KEEP` split the join

**Showed.** That rank got `SHEAF_INVALID` at once. The others waited for `SHEAF_LATENESS`, and got `SHEAF_PEER_LOST`.

**Found by.** A tester of [the fix for other settings](one-nodes-bad-interface.md).

**Cause.** Those two, and `SHEAF_FROM`, are parsed with the store's location, where any error ended the join on that rank alone.

**Fix.** The rank finds its store without them, joins, and passes its mistake on.

**Test.** `interfaces/format_or_keep_that_cannot_be_parsed_splits_the_join`.

**Cost.** Such a rank returns only when it has met the others.
