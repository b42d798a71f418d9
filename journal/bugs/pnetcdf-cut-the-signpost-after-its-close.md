# PnetCDF cut the signpost after its close

**Showed.** Root saved a file without variables through PnetCDF 1.15, and every later open of it was refused.

**Found by.** A tester, which was a language model.

**Cause.** After such a close PnetCDF opens the path by itself, and cuts it to the header's length. The layer spared only its `truncate` and `unlink`.

**Fix.** Within `ncmpi_close`, PnetCDF's own open of any path of Sheaf's fails, and PnetCDF ignores that. This covers flat images and ordinary paths too. The branch for a static PnetCDF has no test, since Debian's 1.12 makes no such cut.

**Test.** `stored/pnetcdf_cuts_sheafs_own_file_after_its_close`.

**Cost.** A file without variables whose header has shrunk keeps its length, as it does with PnetCDF 1.12.
