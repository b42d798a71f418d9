# PnetCDF's own sync after `ncmpi_put_vard_all` passed for a flush

**Showed.** With `NC_SHARE` and a shared PnetCDF 1.12, a model wrote one of two variables and stopped through `MPI_Finalize`. That half replaced the last whole save.

**Found by.** A tester of the connectors.

**Cause.** `of_pnetcdf` in `shim/library_syncs.c` lists `ncmpio_put_vard` and `getput_vard`. The first ends in a jump, and the second is static, so the stack shows neither name. A stripped static PnetCDF commits so after `ncmpi_put_var_int_all` too.

**Fix.** A sync of PnetCDF's counts only within `ncmpi_sync`, which the layer takes over, or finds on the stack if it is static.

**Test.** `stored/pnetcdfs_sync_after_put_vard_commits_half_a_save`.

**Cost.** A stripped program with a static PnetCDF must close its files.
