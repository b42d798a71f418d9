# An etcd member at a new address stopped the catalog

**Showed.** A lost member was replaced by one at another address, and from then on nothing worked. With new addresses for all three, the catalog never started, and did not say why.

**Found by.** A tester.

**Cause.** A joining member looked for its former identity only at its new address. So it became a fourth member, and a quorum needed three. And etcd keeps the members' addresses in its data.

**Fix.** A joining member recognises the two others by name, removes whichever is neither, and changes nothing if the list does not fit. A member's folder records its peer address.
Data from another address is the last choice for a start, and the log says what to do.

**Test.** `servers/etcd_member_replaced_at_another_address_stops_the_catalog` and `servers/moved_etcd_members_do_not_say_why_they_wait`.

**Cost.** The new file `etcd/peer`. A folder that lacks it counts as not moved, until its member next joins.

**Left.** Moving all three at once takes empty folders and `sheaf recover`, which loses nothing. etcd changes an address only with a quorum, or with `--force-new-cluster`, which can drop committed changes.
