# A damaged leftover in `.sheaf` stopped every save of its file

**Showed.** A job was killed just after a save, and its record of that outcome was later found empty. Each next save gave `SHEAF_UNAVAILABLE`.

**Found by.** The outside review.

**Cause.** Whoever ended the dead job's turn read its outcome, although it has no use for that.

**Fix.** It only checks that an outcome is recorded. Ranks that need the outcome still read it.

**Test.** `folder/damaged_leftover_stops_all_saves`.

**Cost.** None.
