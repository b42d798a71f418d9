# A neighbour in a list parts a name with a space

**Showed.** With `SHEAF_FILES='*.nc, ocean *.rst'`, `ice.rst` is stored and not at its path, and the open of an existing one fails. `MPI_Init` says that `ocean *.rst` is taken for one name.
Likewise `SHEAF_PATHS='/d/run 2:/d/other'` covers `/d/run`, although `/d/run 2` exists. Both began when spaces came to part a list.

**Found by.** A tester of the newest fixes.

**Cause.** `readings` in `crates/paths/src/pattern_list.rs` also parts the rejoined readings at their spaces. The words of this one are `*.nc, ocean` and `*.rst`, and both have a wildcard.

**Fix.** A reading that contains a name with spaces is not parted at spaces.

**Test.** `stored/neighbour_in_a_list_parts_a_name_with_a_space`.
