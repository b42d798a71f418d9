# Behind a profiler, a deletion after `ncmpi_abort` succeeded and deleted nothing

**Showed.** With a profiler that is loaded first and takes over `MPI_Info_free`, the program's own `ncmpi_delete` after an abort, or after a refused close, left the file.

**Found by.** An attack on [the fix for `ncmpi_abort`](pnetcdf-abort-removed-earlier-saves.md), which had caused it.

**Cause.** The layer skipped deletions of the aborted file until PnetCDF freed its hints, and did not see that call.

**Fix.** It skips one deletion at most, and none after `ncmpi_close` has returned.

**Test.** `stored/deletion_after_pnetcdf_abort_is_skipped`.

**Cost.** None. A static PnetCDF's refused close still depends on `MPI_Info_free`, which the layer now sees under both its names.
