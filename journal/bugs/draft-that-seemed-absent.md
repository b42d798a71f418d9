# One false ENOENT gave a reader the previous checkpoint

**Showed.** A job synced a stored file in a folder, and opened it for reading. One look at the draft said ENOENT, and the reader got the previous checkpoint.

**Found by.** The outside review.

**Cause.** A missing directory or record meant that the draft had ended, even a record that had just been listed. The draft was then also thrown away.

**Fix.** Absence counts only if a second look, of another kind, agrees. Otherwise it is an error that is tried again. A file system that denies a name to
both looks cannot be told from one in which the name has gone.

**Test.** `stored/record_that_seems_absent_hides_synced_writes`, in `testing/regressions`.

**Cost.** One more `stat` where a draft is looked for and there is none.
