# A job that outlives a change of the key waits for ever

**Showed.** The key was changed while a job computed, although the guide says to stop everything. Its next save had not returned after 80 s, and kept logging that the catalog does not accept its key.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 22 and 149.

**Cause.** `Ledger::retry_forever` takes a refused key for an outage, also in a call that has never reached the catalog. A process reads its key only once.

**Fix.** A step that has no outcome in doubt no longer waits for a catalog that refuses the key (`Ledger::retry_unless_denied`). The call then fails with `SHEAF_DENIED`.
The catalog cannot record that, so the coordinator first warns every rank, as it does for any outcome without copies. No rank can then have taken another.
A job that has lost a rank before the roll call gets `SHEAF_PEER_LOST`, as it would from any catalog, and the message names the key.

**Still open.** A stored file's failed sync or close must end its draft, or another open of its job could commit it. With a refused key it cannot, and so it waits.
An attempt to wait only until the lease had lapsed was undone: a tester showed that no lease lapses while the catalog refuses the servers' key too, and a failed close's writes were then committed.

**Not covered.** Where a call may have an outcome that the process cannot learn, it still waits, by row 7: if the key changes after the commit was sent, or if a rank loses its leader
after the roll call. Putting the old key back ends that wait.

**Test.** `servers/job_that_outlives_a_key_waits_for_ever`, `stored/open_file_that_outlives_a_key_waits_for_ever`.
