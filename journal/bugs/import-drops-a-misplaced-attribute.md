# An import drops an attribute that is misplaced in its list

**Showed.** In a list that was edited by hand, `scale_factor` stood beside `attributes`. The import succeeded without it. Arrays in another order than that of their names were refused with only 'its "arrays" is not what this version of Sheaf writes here'.

**Found by.** A tester of the operator's tools.

**Cause.** In `crates/store/src/folder/arrays_reader.rs`, `List` and `ListedMetadata` ignore unknown keys, and the layouts are compared as a whole.

**Fix.** None yet.

**Test.** `interfaces/import_drops_a_misplaced_attribute`.
