# A reader's sync failed over a lost description that it did not need

**Showed.** The newest checkpoint had lost its description. A job emptied the file, wrote and synced. The sync of its second, read-only handle failed, and so did that handle's reads.

**Found by.** A developer, reading the fix that [allows such a rewrite](lost-description-blocks-a-rewrite.md).

**Cause.** The sync reported the damage before it asked whether it was to follow the job's draft.

**Fix.** It asks that first.

**Test.** `stored/readers_sync_fails_over_a_lost_description`.

**Cost.** None.
