# A backup of one file stopped the restarts of others

**Found by.** A tester of the fixes to folders.

**Showed.** After `cp -r ocean.sheaf/70 .`, the first read of every new file gave `SHEAF_INVALID`. So did a user's own `description` beside a `group-*`. Beside 50,000 numbered files, a restart took 2.7 s.

**Cause.** [The search for misplaced checkpoints](checkpoint-copied-straight-into-the-folder.md) went by names, looked into every number, and did not ask whose the copy was.

**Fix.** The description must be Sheaf's. A copy does not count if a file in that directory has that checkpoint, or has let its number expire. Only the 256 highest numbers are looked into.

**Test.** `folder/backup_of_one_file_stops_the_restarts_of_others`.

**Cost.** Beside such a copy, a restart reads a description of each neighbour until it finds the copy's.
