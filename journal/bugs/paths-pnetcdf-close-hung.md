# On ordinary paths, `ncmpi_close` hung if one rank's own handle failed

**Showed.** One rank's write in independent mode failed, or another job saved the file. That rank's `ncmpi_close` gave an error, and the others' never returned.

**Found by.** A tester.

**Cause.** PnetCDF closes each rank's own handle first. If that fails, it returns without the common close.

**Fix.** Within `ncmpi_close`, such a handle passes its failure on to the common one, whose close then fails on all ranks.

**Test.** `paths/pnetcdf_close_hangs_if_one_ranks_handle_fails`.

**Cost.** None.

**Still open.** A static PnetCDF's close looks like the program's own, which must not succeed without a commit (`paths/static_pnetcdf_close_hangs_if_one_ranks_handle_fails`).
