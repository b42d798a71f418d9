# A `SHEAF_FROM` within a run's folder started the model afresh

**Found by.** A review of the fixes to folders.

**Showed.** A run had saved `RESTART/ocean`. With `SHEAF_FROM=RUN/RESTART`, a read of that name gave `SHEAF_NOT_COMMITTED`.

**Cause.** Any folder with a checkpoint of some file passed for a run's. Only the directories below it were searched for the file.

**Fix.** `check_is_not_within_a_run` (crates/fs/src/names/from_search.rs) looks for the file from the directories above too, and names the one that has it.
One store may lie inside another. So a folder that has its own `.sheaf` is refused only if the file lies within it.

**Test.** `interfaces/from_within_a_runs_folder_starts_the_model_cold`.

**Cost.** A few lookups for each file that `SHEAF_FROM` lacks.
