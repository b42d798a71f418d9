# The export wrote names that netCDF cannot find

**Showed.** `ncdump` failed on an attribute whose accent was a character of its own.

**Found by.** A tester, which was a language model.

**Cause.** The library brings a name into Unicode's form NFC before it looks for it.

**Fix.** Such a name is refused. Normalising it could make one name of two, and would not come back as it was.

**Test.** `interfaces/export_writes_names_that_netcdf_cannot_find`.

**Cost.** One more dependency, for Unicode's tables.
