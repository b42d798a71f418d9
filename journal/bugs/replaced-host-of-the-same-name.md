# A replaced host kept its number by having its successor's name

**Showed.** The old host booted at another IP address, with its own name leading to itself. It took stripes and repairs that nobody else could find. Apart from that, replaced hosts that had only been
paused told a restored backup that the cluster had never been down, and it was deleted.

**Found by.** A tester who looked for twins of the operator's bugs.

**Cause.** A server was known by the text of its address, and a witness by nothing at all.

**Fix.** A server is known by its process. One whose folder is not the holder's needs a vote, in which the others dial its name. Until then it confirms nothing, and no commit
counts on it. Only holders can testify that the cluster has run without a break. [The design](../one-server-for-each-number.md#an-address-is-no-identity) has the options that lost.

**Test.** `servers/replaced_host_of_the_same_name_takes_stripes`, `servers/host_that_was_cloned_with_its_name_takes_stripes` and `servers/old_hosts_that_never_stopped_let_a_backup_be_deleted`.

**Cost.** A server with an empty or an old disk is out of service until a quorum has reached it, which takes a few round trips.
