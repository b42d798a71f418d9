# Servers stayed out of service beside one whose vote does not count

**Showed.** While the list of servers changed under faults, four servers logged "Other servers still work with this catalog" until the run ended.
A fifth did the maintenance, and every call got `SHEAF_UNAVAILABLE`.

**Found by.** The simulator, in `retiring`. The wait came with [the rule for numbers](../one-server-for-each-number.md).

**Cause.** The four had lost their disks, so all needed a vote, and no server in service backed them. They then wait until nobody renews the maintenance owner's record.
The fifth was retired. It had no vote, and kept renewing.

**Fix.** A server outside the catalog's list neither takes nor renews that record (`Ledger::claim_maintenance`).

Counting its ballot as backing was rejected. A retired host stays the holder of its number for good. If it returned with replaced hosts that have their successors' names,
it would vote them in beside the running cluster.

**Test.** `servers/retired_server_keeps_the_others_out`, `servers/retired_server_keeps_moved_ones_out_of_service`.

**Cost.** When the maintenance server is retired, another takes over about 5 s after the list has changed. A repair that is under way then begins again, and what it wrote stays for a lease.
