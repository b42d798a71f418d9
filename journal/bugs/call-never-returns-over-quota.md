# Over its quota, a job's calls never returned

**Showed.** The file system refused every new file with `EDQUOT`, under a running job. A save, and even a read, waited for ever.

**Found by.** The outside review.

**Cause.** Each outcome is recorded in a new file, and freeing the reserve does not bring a user back under a quota that others have exceeded.

**Fix.** A job of several ranks writes two records as it joins: a failure for lack of room, and the loss of the run. If no other can be written, one of those is linked into the slot.
A commit has always written its success ahead, and is never told that it failed. A read waits 10 s for room, and then gives `SHEAF_NO_SPACE`.
A job of one rank has nobody to agree with, and goes on without the record.

**Test.** `folder/call_never_returns_over_quota`. The simulator no longer allows a call more time because the folder is full.

**Cost.** Two small synced files for each job of several ranks, written side by side at the join.

If not even a link can be made, the call is [refused without a record](call-never-returns-unrecorded.md).
