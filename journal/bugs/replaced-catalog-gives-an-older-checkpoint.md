# A replaced catalog gives an older checkpoint

**Showed.** The catalog and two of six servers hung. The others moved, were recovered on a new catalog, and took checkpoint 2. The three woke, and a job with the old cluster file read checkpoint 1 with success.

**Found by.** A tester who looked for twins of the operator's bugs named the case.

**Cause.** A catalog that was verified once, and one server that answers, [are enough for a read](forgotten-catalog-denied-a-saved-file.md). None of those that the job reaches has heard of the recovery.

**Fix.** [To name the newest checkpoint needs a quorum](../never-back-in-time.md#the-newest-checkpoint). Reads by number do not.

**Test.** `servers/replaced_catalog_gives_an_older_checkpoint`.
