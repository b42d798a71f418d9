# On servers, an export fails if its checkpoint expires meanwhile, although it holds it

**Showed.** An export that was slower than two saves of a running job failed with "has been reclaimed". `cp` from the mount would have gone on.

**Found by.** A tester of the operator's tools.

**Promise.** Row 92.

**Cause.** `extents` holds the checkpoint, but each batch is a new read by number (crates/cli/src/export.rs:227), and the last check (line 125) throws away even a complete copy.

**Fix.** None yet.

**Test.** `servers/export_beside_a_saver_loses_the_checkpoint_that_it_holds`.
