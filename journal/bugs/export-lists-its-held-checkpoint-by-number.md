# An export loses a checkpoint that it has just begun to hold

**Showed.** On servers, beside a job that saves all the time and keeps one, 54 of 56 exports failed with "has been reclaimed". With two kept, none of 22 did.

**Found by.** A tester of the operator's tools.

**Cause.** After `hold`, `copy` in `crates/cli/src/export.rs` joins a job, lists the extents under a second hold that it takes by number, and calls `check_kept`. Those fail if the checkpoint has expired since the first hold.

**Fix.** On servers an export lists the extents from its one hold. One of the newest checkpoint holds whichever is the newest at that moment, and does so before anything else.

**Test.** `servers/export_loses_a_checkpoint_that_it_has_just_begun_to_hold`.
