# An import refuses a real that jq has written

**Showed.** An exported list with the fill value of float32's 1e20 went through `jq .` (1.6), which wrote it as `100000002004087730000`.
`sheaf import` refused the list. Before integers were checked, it was imported.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** `real_in` (crates/store/src/folder/arrays_reader.rs) takes digits without a point only if they are a float64's exact expansion, here
`100000002004087734272`. jq and JavaScript write the shortest digits, and pad them with zeros.

**Fix.** An integer is also taken for a real if it has just the digits with which that real is printed.

**Test.** `interfaces/import_refuses_a_real_that_jq_has_written`.

**Cost.** None.
