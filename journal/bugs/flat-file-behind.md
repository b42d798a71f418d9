# `DIR/FILE` stayed behind the newest checkpoint

**Showed.** After a killed `sheaf rm --after`, restarts read checkpoint 2 while the file was 1. A read through MPI-IO, and a restart in a copy of the folder, did not finish a dead job's replacement either.

**Found by.** The outside review.

**Cause.** A restart took any holder of the turn for a live save. An MPI-IO open did not try, and a restart compared no bytes.

**Fix.** A restart overtakes, after 2 s, a holder that has announced no save. An MPI-IO open catches up as a restart does. A file that nothing else explains is compared with the older checkpoints.

**Test.** `flat_file_stays_old_after_killed_rm`, `stored/read_brings_a_flat_file_up_to_date`, and `a_restart_in_a_copy_finishes_a_replacement_that_was_cut_short`.

**Cost.** In a copy without marks, each restart reads the file up to its first difference from each older checkpoint, until the first save. A slow `sheaf rm` may have to try again. Not measured.
