# A `sheaf rm` that was refused ended a suspended job's draft

**Showed.** A job synced a change, and was suspended for 45 s. `sheaf rm` refused to remove the read-only file, and yet the job's close failed.

**Found by.** A tester of [the fix that frees a dead job's draft](dead-draft-outlives-rm.md), which caused it.

**Cause.** Silent drafts were ended whatever became of the removal.

**Fix.** They are ended only if the file was removed, or did not exist.

**Test.** `stored/refused_rm_ends_a_suspended_jobs_draft`.

**Cost.** After a removal that fails, a dead draft waits for the next one, or for a sweep.
