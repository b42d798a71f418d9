# A restart that was copied over the last one read as the older one

**Showed.** A script ran `cp -a RESTART/* INPUT/` after a job that had saved fewer times than the one before. The next job read the earlier job's save, and put that at the path.

**Found by.** A tester, which was a language model.

**Cause.** The copy merged two runs' checkpoints, and the highest number won. Any kept image at the path passed for a crash, and a signpost named no checkpoint.

**Fix.** An open by path fails unless the path has the newest checkpoint, or that still claims the path. The refusal names both. See [the design](../the-name-is-the-truth.md).

**Test.** `stored/restart_that_is_copied_over_the_last_reads_as_the_older_one`.

**Cost.** That workflow is refused until a person chooses, unless the script empties INPUT first.
