# `sheaf verify` passed a flat file that was damaged in a hole

**Showed.** `DIR/FILE` was changed where no rank had declared anything, or made longer. `sheaf verify` called it intact, and other programs read the wrong bytes.

**Found by.** A tester.

**Cause.** It read only what the manifest names.

**Fix.** It also compares all of a flat image with its checkpoint, as `sheaf rm --after` does.

**Test.** `folder/verify_passes_a_flat_file_that_is_damaged_in_a_hole`.

**Cost.** Verifying a flat checkpoint reads its image three times, where it read it once. Not measured.
