# An import drops an attribute that is misplaced in its list

**Showed.** In a list that was edited by hand, `scale_factor` stood beside `attributes`. The import succeeded without it. Arrays in another order than that of their names were refused with only 'its "arrays" is not what this version of Sheaf writes here'.

**Found by.** A tester of the operator's tools.

**Cause.** In `crates/store/src/folder/arrays_reader.rs`, `List` and `ListedMetadata` ignored unknown keys, and the layouts were compared as a whole.

**Fix.** An unknown key is refused by name. An array in another place is refused with its name, its offset and the one that it must have. Every key that any version has written is known, `incomplete` too.

Only an import refuses it. The first fix also kept exports and flat saves from knowing such a list for Sheaf's own, as a tester saw.

**Test.** `interfaces/import_drops_a_misplaced_attribute`, and the tests in `arrays_reader.rs`.
