# A static PnetCDF committed a save without its pending write

**Showed.** One rank had not waited for an `ncmpi_iput`. Its `ncmpi_close` failed with `NC_EPENDING`, yet the restart read the new save, with zeros for that write.

**Found by.** The fix for a shared PnetCDF left it open.

**Cause.** The layer counts pending writes in its own `ncmpi_close`, which a program with a static PnetCDF never calls. No call to MPI shows them.

**Fix.** PnetCDF prints a warning just before it drops them, in the same words in 1.12.3, 1.14.1 and 1.15.0. The layer takes over `printf`, and fails the close that follows that format.
This needs no symbols. To call `ncmpi_inq_nreqs` would need those, and the file's id.

**Test.** `stored/static_pnetcdf_commits_without_a_pending_write`, with a stripped program and 1.12.3.

**Cost.** Each `printf` compares the start of its format. A PnetCDF that words its warning otherwise would commit again.
