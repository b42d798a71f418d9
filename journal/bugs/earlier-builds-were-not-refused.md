# Earlier builds were not refused by the catalog

**Showed.** After a rollback of the package, one save dropped checkpoints that `SHEAF_KEEP` kept. With etcd, each join of an earlier client took all servers out of service, and stalled or failed saves.

**Found by.** A tester of the operator's tools.

**Cause.** The head had gained fields and was still version 1, so an earlier build wrote it back without them. Clients talk to etcd directly, so no protocol kept them out.

**Fix.** The head is always written as version 2, and every use of the catalog reads it. A head of version 1 is left alone until a quorum of servers is upgraded, so a new client cannot stop an
old cluster either. The servers' copies have version 2 as well, or an earlier build could recover a catalog from them. Raising only the versions of the records concerned would leave the next new field to be forgotten.

**Test.** `servers/earlier_build_drops_what_sheaf_keep_keeps`, `servers/earlier_client_of_etcd_stops_all_saves`, `crates/catalog/tests/catalog/upgrade.rs`, and the golden store of 58ee616e.

**Cost.** There is no way back after an upgrade.
