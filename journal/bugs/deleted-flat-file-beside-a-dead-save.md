# Open: a deleted flat file stays away while a dead save has the turn

**Showed.** A job died just before its commit, and `DIR/FILE` was deleted. A restart read the right checkpoint, but did not bring the file back. Nothing is lost.

**Cause.** The name changes only in the file's turn. A job that only reads never ends the turn of a save, since it cannot tell a dead job from a paused one.

**Why it is open.** Ending that turn would let a reader fail a live save, against promise 23. Publishing without it would let a late link bring back a file after `sheaf rm`.
There was no time for a third way. The next save brings the file back, as does a restart after a sweep has found the job dead.

**Test.** `folder/deleted_flat_file_stays_away_beside_a_dead_save`, which is expected to fail.

**Found by.** A tester of the folder.
