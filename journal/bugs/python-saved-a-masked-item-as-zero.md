# Python saves a masked item of a list as zero

**Showed.** The attribute `[field[0], field[1]]`, whose first cell was masked, came back as `[0.0, 12.5]`. numpy warned that it had made the item NaN,
which is what was saved before Python checked for rounding.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** `_plain` (bindings/python/sheaf/_metadata.py) looks for a mask only on the whole value. It then takes `np.asarray(item).item()`, which is
0.0 for `numpy.ma.masked`.

**Fix.** A masked item is refused, as a masked array is.

**Test.** `interfaces/python_saves_a_masked_item_as_zero`.

**Cost.** None.
