# A list of patterns with spaces protects nothing

**Showed.** With `SHEAF_PATHS='*.nc *.rst'`, or a semicolon for the space, a job that died left its file torn. Only `MPI_Finalize` said that nothing had matched. `SHEAF_FILES` read its list alike.

**Found by.** A tester of the operator's tools.

**Cause.** `crates/paths/src/pattern_list.rs` parted a list only at colons, commas and line ends, and nothing warned of another separator.

**Fix.** A semicolon is read as a comma is. Spaces part an item too, and each run of its words still counts, so a list of paths that have spaces works.
In `SHEAF_PATHS` an item is left whole if the path that has its spaces exists.
In `SHEAF_FILES` a match too many takes a file from its path, or fails the open of an input. So there an item is parted only if each word has a wildcard, and `MPI_Init` names any other that has spaces.

**Test.** `paths/list_with_spaces_protects_nothing_in_silence`, `stored/lists_with_spaces_or_semicolons`, and the unit tests of `pattern_list.rs` and `routes.rs`.

**Cost.** If `/scratch/run 2` does not exist at `MPI_Init`, that item covers `/scratch/run` too. In `SHEAF_FILES`, `run* day*` now matches `run1`, and `ocean *.nc` brings a warning. A backslash before the space avoids all three.
