# A returning server stopped a restarted catalog

**Showed.** Three servers went on `--without` one. The cluster was stopped, and started with all three. Saves gave `SHEAF_UNAVAILABLE`, and no log said why. With four servers, one that had been away during a restore and one that was dead did the same.

**Found by.** The outside review.

**Cause.** A server with changes of an earlier generation that the catalog lacks counted as silent.

**Fix.** It counts towards the quorum, since it has told its generation. If a later generation is durable on the servers that agree with the catalog, it also counts as having nothing more. It then sets its checkpoints aside, as it would beside a running catalog.

**Test.** `servers/returning_server_stops_a_restarted_catalog`; the tests in `catalog/src/ledger/verification.rs`; `enough_agreeing_servers_include_a_holder_whose_disk_is_neither_old_nor_empty`.

**Cost.** None.
