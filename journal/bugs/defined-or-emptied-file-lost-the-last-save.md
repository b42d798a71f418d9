# One crash lost the last save of a model that defines or empties its file first

**Showed.** A netCDF-4 model defined its fields in one open, and died after writing the first. The previous save was kept nowhere, and the refusal called the empty skeleton whole.

**Found by.** A tester, which was a language model.

**Cause.** The emptying close passed for a whole save, and the version before it was spared only while later closes added bytes. Fill values, or an empty close, hid that.

**Fix.** The version from before the job last emptied or deleted bytes is kept while the file is in doubt. See [the design](../the-mark.md).

**Test.** `stored/netcdf_save_that_defines_its_file_first_loses_the_last_save` and `stored/save_that_empties_its_file_in_an_open_of_its_own_loses_the_last`.

**Cost.** A file in doubt keeps up to two earlier versions.
