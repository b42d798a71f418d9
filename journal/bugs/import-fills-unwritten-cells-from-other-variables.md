# Unwritten cells of an import had other variables' values

**Showed.** Three imports of one file gave three digests.

**Found by.** A tester, which was a language model.

**Cause.** If the writer has switched filling off, HDF5 leaves the buffer alone, and buffers were used again.

**Fix.** Each read begins with a buffer of the variable's fill value.

**Test.** `interfaces/import_fills_unwritten_cells_from_other_variables`.

**Cost.** None.
