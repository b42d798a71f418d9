# In a copy made with `cp -r` or `rsync -a`, `sheaf verify` passes a flat file that is cut short

**Showed.** `DIR/FILE` had half of its bytes, and `verify` said "intact" and exited with 0, with no warning. In a copy that keeps hard links it fails.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 34 and 73.

**Cause.** `verify_record` (crates/coordinator/src/backend/folder/verify.rs:63) reads only the images in `FILE.sheaf`, and never asks whether `DIR/FILE` is still a link to one.

**Fix.** None yet.

**Test.** `folder/verify_passes_a_copy_whose_flat_file_is_cut_short`.
