# A server that died as it started passed for a replaced one

**Showed.** One of three servers was killed just after it had taken its number. The cluster was shut down, and that server was moved with its latest folder.
All three then ran, but every call gave `too few servers confirm`, and `sheaf recover` said that the server had been replaced and should be left off.
No log says why. `sheaf recover --without 2` gets out of it, but nothing suggests that. In 58ee616e the move works.

**Found by.** A tester of the change by which servers are known by their process.

**Cause.** `take_number` in `crates/catalog/src/ledger/numbers.rs` records the new boot before the folder has it. At another address, `Policy::standing` then takes the only
and latest folder for `Replaced`. `Ledger::verify` drops its answer, a small cluster needs every answer after a cold start, and no vote is held until the catalog is verified.

**Fix.** A verification leaves out only a host whose folder had the number at an address that it has since left. Any other counts as a server with an old disk, for which the quorums allow,
and the others then vote it in. Having the folder record a boot before the catalog does would also keep its own vote, but needs another sync and another stored field.

**Cost.** None.

**Test.** `servers/server_that_died_as_it_started_stops_the_cluster_once_moved`.
