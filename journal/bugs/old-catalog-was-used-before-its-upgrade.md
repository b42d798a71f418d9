# The catalog of an earlier build was used before it had been upgraded

**Found by.** A tester, of the upgrade from f2a3dec.

**Showed.** One new client stopped a running old cluster with etcd, for good. And a bit that had flipped in one member's old record gave a cut image in a third of all exports.
The servers could copy that record, and `sheaf recover` then made it permanent.

**Cause.** The [checksums](flipped-bit-in-etcd-was-believed.md) came record by record, from whoever wrote next. Clients talk to etcd directly, so no protocol version stopped them.
Old records stayed unchecked, and the tally was taken from any one member.

**Fix.** Nobody uses a catalog whose head has no checksum. Once a quorum of servers answers in the new protocol, a server reads every member, and rewrites the files, the runs
and the log with checksums, from two answers that are alike. That mends the third member. The head comes last. If no two agree, `sheaf recover` rebuilds the catalog.

**Test.** `crates/catalog/tests/catalog/upgrade.rs`, which writes the old form itself, also to etcd. `a_server_takes_over_the_catalog_of_an_earlier_build`.

**Cost.** Calls wait, once, while the catalog is read from each member and rewritten. Not measured. The records of open attempts and of jobs that are joining are not rewritten:
no job outlives an upgrade.
