# `diff` passed attributes and dimensions that differ

**Showed.** It exited with 0 for a `valid_max` of 16777216 and one of 16777217.

**Found by.** A tester, which was a language model.

**Cause.** It rounded such attributes to the array's type, and joined the names of dimensions before it compared them.

**Fix.** Both are compared as they are stored. Only `_FillValue` is compared as a cell, which is what it is.

**Test.** `folder/diff_passes_attributes_that_differ`.

**Cost.** After an export to netCDF and an import, `diff` reports an attribute that the export has rounded.
