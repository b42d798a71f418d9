# A deleted file came back if it had never been closed

**Showed.** A job created a stored file, left it open and deleted it, which gave "no such file". The file that it created next had the old bytes.

**Found by.** The outside review.

**Cause.** A delete removed only checkpoints. That outdates a draft which began from one, but not the draft of a new file, so the next open joined it.

**Fix.** A delete first ends the job's draft if that is of a new file. The handles on it then fail, as they do when any other open file is deleted.

**Test.** `stored/file_that_is_only_a_draft_cannot_be_deleted`, in `testing/regressions`.

**Cost.** One more look at the store in each delete.
