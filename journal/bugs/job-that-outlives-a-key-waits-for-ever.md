# A job that outlives a change of the key waits for ever

**Showed.** The key was changed while a job computed, although the guide says to stop everything. Its next save had not returned after 80 s, and kept logging that the catalog does not accept its key.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 22 and 149.

**Cause.** `Ledger::retry_forever` takes a refused key for an outage, also in a call that has never reached the catalog. A process reads its key only once.

**Fix.** None yet.

**Test.** `servers/job_that_outlives_a_key_waits_for_ever`.
