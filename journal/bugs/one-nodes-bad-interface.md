# One node's bad `SHEAF_INTERFACE` split the join

**Showed.** That node's ranks got `SHEAF_INVALID` at once. The others waited for them, and got `SHEAF_PEER_LOST`.

**Found by.** The outside review.

**Cause.** A leader that could not listen gave up before it had met the root.

**Fix.** It listens where it would without the setting, joins, and passes its mistake to the root with its ranks' arrivals. A rank with a setting that
cannot be parsed, which a review of this fix found, joins with the defaults and does the same. One that does not know its store, its job or its rank cannot find the others, and fails alone.

**Test.** `interfaces/one_nodes_bad_setting_splits_the_join`, `interfaces/setting_that_cannot_be_parsed_splits_the_join`, and a case in `core/src/tree/arrivals.rs`.

**Cost.** The protocol's version is 16. The node logs its mistake at once, but returns only when it has met the root, or `SHEAF_LATENESS`
has passed.
