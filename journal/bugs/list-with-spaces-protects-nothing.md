# A list of patterns with spaces protects nothing

**Showed.** With `SHEAF_PATHS='*.nc *.rst'`, or a semicolon for the space, a job that died left its file torn. Only `MPI_Finalize` says that nothing has matched. `SHEAF_FILES` reads its list alike.

**Found by.** A tester of the operator's tools.

**Cause.** `crates/paths/src/pattern_list.rs` parts a list only at colons, commas and line ends, and nothing warns of another separator.

**Fix.** None yet.

**Test.** `paths/list_with_spaces_protects_nothing_in_silence`.
