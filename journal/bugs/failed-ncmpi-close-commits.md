# An `ncmpi_close` that fails commits half a save

**Showed.** One rank had an `ncmpi_iput` that it had not waited for. Its `ncmpi_close` failed with `NC_EPENDING`, the other rank's succeeded, and the file was committed
without that write. The restart read zeros there, in every kind of store and on an ordinary path. A close that fails must leave the previous save (promises 6, 49 and 56).

**Found by.** A tester of the clients.

**Cause.** PnetCDF cancels pending requests, keeps the error, and goes on to `MPI_File_close`. `ncmpi_close` in `shim/pnetcdf.c` sees the status only after that has committed.

**Fix.** The layer asks `ncmpi_inq_nreqs` first. If any rank has a request pending, the close fails on all, and commits nothing.

**What remains.** A PnetCDF that is linked statically bypasses that wrapper.

**Test.** `stored/failed_ncmpi_close_commits_half_a_save`.
