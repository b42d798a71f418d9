# A SHEAF_FROM above several runs, or above a tidied one, passes for a run

**Found by.** A tester of the fixes to folders.

**Showed.** `archive/` has `ice-run/` and `ocean-run/`, and `SHEAF_FROM` names `archive`. One of the two models gets `SHEAF_INVALID`, as docs/settings.md says.
The other gets `SHEAF_NOT_COMMITTED`, and starts from nothing. The order of the directory decides which. A single run whose `.sheaf` was deleted, or not copied, gives that too.

**Cause.** `check_is_a_run` (crates/fs/src/names/from_search.rs) accepts the folder at the first checkpoint that it meets, also if that is an inner store's.
It looks for the wanted file only in directories that have a `.sheaf`.

**Fix.** Only a `.sheaf` or a checkpoint at its top shows the folder to be a run's. In any other, each new file is looked for in every directory, and one that is found is refused.

**Test.** `interfaces/sheaf_from_above_several_runs_starts_the_model_cold`.

**Cost.** In a folder with neither, a walk of its directories for each file that it lacks.
