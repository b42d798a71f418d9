# One checkpoint that could not be renamed stopped all expiry, in silence

**Showed.** A container restarted from a checkpoint in its image. Nine were then kept in place of two, and the next save got `SHEAF_NO_SPACE`.

**Found by.** A tester who tried what users of other tools have reported.

**Cause.** The expiry went oldest first, and stopped at any error but a denial.

**Fix.** It tries each whatever became of the one before, and names each that stays in a warning. Only the end of its turn stops it.
Passing over `EXDEV` alone would have left the same bug for a lasting `EIO`.

**Test.** `folder/unmovable_checkpoint_stops_all_expiry`.

**Cost.** None.
