# A checkpoint that is copied straight into the folder passes for none

**Found by.** A tester of the fixes to folders.

**Showed.** `cp -r run/ocean.sheaf new/` succeeds if `new` does not exist yet, and makes `new/70`. A restart there gets `SHEAF_NOT_COMMITTED`, on which a model starts from nothing.

**Cause.** `refuse_misplaced` (crates/store/src/folder/naming.rs) looks only within `FILE.sheaf`, and here that level is the missing one.

**Fix.** crates/store/src/folder/misplaced.rs looks in the file's own directory too, and in the numbered directories there. A description with objects beside it gives `SHEAF_INVALID`.
The same copies were passed over in silence if an older checkpoint was found, here or in `SHEAF_FROM`. So a read of the newest, and an open through MPI-IO, now also refuse a misplaced one with a higher number.

A description does not name its file, so a copy outside `FILE.sheaf` [counts whatever its size](later-copy-of-another-size-is-passed-over.md).
A name such as `70.bad` does not count, since that is how people go back.

**Test.** `interfaces/checkpoint_copied_straight_into_the_folder_starts_the_model_cold`, `interfaces/misplaced_checkpoint_is_passed_over_for_an_older_one`.

**Cost.** A read of the newest lists `FILE.sheaf` once more, and the directory above it.
