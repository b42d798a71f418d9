# A join at a replaced catalog split the ranks

**Showed.** Rank 0 got `SHEAF_UNAVAILABLE` after 22 s. The other nodes waited for all of `SHEAF_LATENESS`, and got `SHEAF_PEER_LOST`.

**Found by.** A tester who looked for twins of the operator's bugs.

**Cause.** Only servers marked a catalog as outdated, and they followed another. Rank 0 learned of it from them, but the other leaders ask no server.

**Fix.** A caller marks the catalog if a quorum of servers, at the addresses that the catalog itself has for them, has what it lacks. Marking on any objection would let one stray server, or
a file that lists a second cluster's servers, stop the right catalog.

**Test.** `servers/join_at_a_replaced_catalog_splits_the_ranks`.

**Cost.** None.
