# A passing error ends the search for room

**Showed.** A killed job's save filled the folder. A listing failed while the next save made room, and that save got `SHEAF_NO_SPACE` after 13 s. The same happened beside a checkpoint whose expiry was missed.

**Promise.** Row 135.

**Found by.** A tester of the core.

**Cause.** In a folder, only the first clean-up evicts dead jobs and expires what is overdue. `make_room` in `backend/folder/mod.rs` returns at its first error, and `Cleanup` in `space.rs` counts that run all the same.

**Fix.** Each step of `make_room` runs whether or not the others fail. If a passing error ends the wait for dead jobs, the attempt's next clean-ups wait again, for up to one lease from the first.

**Test.** In `folder/`: `passing_error_ends_the_search_for_room` and `passing_error_ends_the_wait_for_a_dead_job`.

**Cost.** After such an error, a save into a folder that is really full can be refused up to 30 s later.
