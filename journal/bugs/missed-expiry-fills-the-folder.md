# One missed expiry left a folder full for good

**Showed.** A folder had room for one more checkpoint than it kept. A job was killed just after a commit, or a reader looked just then. Every later save gave `SHEAF_NO_SPACE`.

**Found by.** The outside review.

**Cause.** Only a commit let checkpoints expire, and there was no room for another. And what a dead job had removed stayed in its turn, which making room did not end.

**Fix.** A save that finds the folder full ends the turns whose holders have committed or been aborted. It then takes each file's turn, and removes what should have expired
under the newest checkpoint, if that is whole and durable. It aborts no other save for this.

**Test.** `folder/missed_expiry_fills_the_quota_for_good`.

**Cost.** A save that finds the folder full walks its directories once, and looks at every file's checkpoints.
