# xarray masks the wrong cells of a complex array

**Showed.** With the `_FillValue` `[-999.0, 0.0]`, which a save takes for one complex number, a saved cell of zero was read as NaN. xarray warns of "multiple fill values".
With `complex64` and `1e20`, the cells that Sheaf had filled were read as data, with no warning.

**Found by.** A tester of the clients.

**Cause.** `_Store._variable` in `bindings/python/sheaf/_xarray.py` converts a fill value to the array's type only for reals. `cell_of` in `crates/core/src/arrays/fill.rs` also narrows it for `complex64`, and joins a pair.

**Fix.** xarray is given the cell that a save fills with: a pair is joined, and the result has the array's type.

**Test.** `interfaces/xarray_masks_the_wrong_cells_of_a_complex_array`.

**Cost.** None.
