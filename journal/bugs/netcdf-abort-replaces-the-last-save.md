# `nc_abort` commits an empty file

**Shows.** `nc_abort` of a new netCDF-4 file commits an empty checkpoint. Under `SHEAF_PATHS` the previous file is gone.

**Found by.** A tester.

**Cause.** It calls `H5Fclose`, which commits, and then removes the path.

**Open.** A fix is written (b3387edb), but there was no time to attack it and run CI, so it is [not applied](../unapplied-fixes.md).

**Test.** `stored/netcdf_abort_replaces_the_last_save`, expected to fail.
