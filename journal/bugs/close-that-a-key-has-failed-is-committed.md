# A close that a refused key has failed is committed by another open

**Showed.** Two ranks had a stored file open, each by itself. The catalog was restarted with another key by mistake, and rank 0's close failed after 34 s.
The key was put back, and rank 1's close committed rank 0's writes. Before [refused keys failed calls](job-that-outlives-a-key-waits-for-ever.md), both closes waited and succeeded.

**Found by.** A tester of the servers' fixes.

**Promise.** Row 146.

**Cause.** `OnServers::leave_draft` cannot end the draft, so it sleeps for a lease and takes that to have lapsed. Only maintenance ends an attempt, and the catalog refuses the servers' key too.

**Fix.** Such a close waits for the catalog again, so [that hang](job-that-outlives-a-key-waits-for-ever.md) is open once more.

**Test.** `stored/close_that_a_key_has_failed_is_committed`.
