# A scratch file that its close deletes stops the next job

**Showed.** One rank opened a file with `MPI_MODE_DELETE_ON_CLOSE`. Another wrote it through its own open and closed first. The job ended well, and later opens of that name gave `MPI_ERR_FILE_IN_USE`.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `remove_own_copy` in `crates/paths/src/closing.rs` removes only `PreviousCopy::Own`, and not the newer `Original` and `Mark`.

**Fix.** A deletion removes every copy but an inherited one, by a match that names each kind.

**Test.** `paths/deleted_scratch_file_stops_the_next_job`.
