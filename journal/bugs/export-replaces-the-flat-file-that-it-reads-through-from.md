# An export through `SHEAF_FROM` can replace that folder's flat file, and `sheaf rm` then removes the export

**Showed.** Through its own store that export is refused. Through `SHEAF_FROM` it put checkpoint 1 in the place of 2, where it passed for Sheaf's own file.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 34, 42 and 43.

**Cause.** `refuse_flat_name` (crates/cli/src/export.rs:132) compares only with this file in this store, and does not look for a flat `OUT.sheaf` beside the target.

**Fix.** None yet.

**Test.** `folder/export_replaces_the_flat_file_that_it_reads_through_from`.
