# A rack that was spelt two ways passed for two

**Showed.** One rack's servers had `rack1`, `Rack1` and `rack1 `. `sheaf status` showed full redundancy, and without that rack the checkpoint could not be read.
`sheaf init` also took `"s0, s1"`, a trailing comma and a carriage return, and wrote addresses at which nobody can listen.

**Found by.** A tester who looked for twins of earlier bugs.

**Cause.** Domains were compared as text, and nothing looked at an address until it was dialled.

**Fix.** Every reading of a cluster file refuses two domains that differ only in case, separators or leading zeros, and an address that is no host and port
(`crates/core/src/cluster_typos.rs`). `sheaf init` trims its hosts, and refuses an empty one.
Counting such names as one lost: if they are two racks, groups would become narrower and all be rebuilt, without a word.
A slip such as `rakc1` cannot be told from a name.

**Test.** `servers/rack_that_is_spelt_two_ways_passes_for_two`, `interfaces/init_writes_impossible_addresses`, and the tests beside the code.

**Cost.** One pass over the names when the file is read.
