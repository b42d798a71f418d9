# The import gave zeros for a variable that is named like a dimension

**Showed.** `depth(time)` beside a dimension `depth` arrived as zeros, with status 0.

**Found by.** A tester, which was a language model.

**Cause.** Setting a variable's cache makes the library open it again by its name, which is that of the dimension's empty dataset. It does so by itself for large chunks.

**Fix.** The netCDF library only describes a file, and HDF5 gives its cells ([why](../netcdf-through-hdf5.md)).

**Test.** `interfaces/import_reads_zeros_for_a_variable_named_like_a_dimension`.

**Cost.** netCDF-4 needs HDF5 1.10 or later.
