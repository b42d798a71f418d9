# An export loses a checkpoint that it has just begun to hold

**Showed.** On servers, beside a job that saves all the time and keeps one, 54 of 56 exports failed with "has been reclaimed". With two kept, none of 22 did.

**Found by.** A tester of the operator's tools.

**Cause.** After `hold`, `copy` in `crates/cli/src/export.rs` joins a job, lists the extents under a second hold that it takes by number, and calls `check_kept`. Those fail if the checkpoint has expired since the first hold.

**Fix.** None yet.

**Test.** `servers/export_loses_a_checkpoint_that_it_has_just_begun_to_hold`.
