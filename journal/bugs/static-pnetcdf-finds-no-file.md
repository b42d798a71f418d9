# A static PnetCDF found no file where there was one

**Showed.** Its `ncmpi_open` gave `NC_ENOENT` for a stored file that it had saved, so a model could start cold, and for a new ordinary file that was still open.
After `NC_EEXIST`, the program's own `lstat` and `unlink` succeeded and left the file.

**Found by.** The outside review.

**Cause.** It reads the format with `open` before it calls MPI, and its own functions cannot be taken over. And Sheaf did not see a failed `ncmpi_create` end,
so it took the program's next steps for a clobbering.

**Fix.** That `open` is recognised, by its caller and its mode, and gets the draft or the stored file's signature. The steps are forgotten when PnetCDF frees its hints.

**Test.** `testing/regressions/paths/static_pnetcdf_differs` and `stored/static_pnetcdf_cannot_restart`. Only PnetCDF 1.12.3 was tried.

**Cost.** Every `open` of the process passes through two comparisons.
