# In a copy without hard links, a restart does not bring `FILE.sheaf.json` up to date

**Showed.** A save died between its two renames, and the folder was copied with `cp -r`, without `.work`. After a restart the list still lacked its attributes, and was marked incomplete.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 130 and 131.

**Cause.** `is_out_of_date` (crates/store/src/folder/flat.rs:193) compares the list only if `DIR/FILE` is a link to the newest image.

**Fix.** None yet.

**Test.** `folder/restart_in_a_copy_leaves_the_list_of_arrays_incomplete`.
