# A call that changed nothing dropped a synced file at `MPI_Finalize`

**Showed.** After the last sync, a write of no bytes dropped an ordinary path, and a resize to the same size dropped a stored file. A preallocation within the file dropped both.

**Found by.** A tester of the connectors.

**Cause.** Each kind of file had its own test for a change, and each lacked the other's.

**Fix.** Both ask `Edit::is_change` in `crates/core/src/open_file/edit.rs`. The shim could not decide it, since only each kind knows its size.
A stored file looks at the draft's newest revision before it takes a resize for none, because another open may have changed the size.

**Test.** `stored/call_that_changes_nothing_drops_a_synced_file`.

**Cost.** One request to the store for a resize that changes nothing. A close after only such calls now commits no checkpoint.
