# netCDF-4's `NC_NOCLOBBER` of a stored file said "permission denied"

**Showed.** `nc_create_par` of a stored file that exists gave `EACCES`, and not `NC_EEXIST`, on which a model would open it to append.

**Found by.** A tester of the connectors.

**Cause.** netCDF looks for the file with `fopen`, which found none. It then reports any failure of `H5Fcreate` as `EACCES`.

**Fix.** If an `fopen` within `NC4_create` finds nothing, and the store has that file, it gets `/dev/null`. To take over `nc_create_par` instead would miss a static library.
A stripped program with a static netCDF still gets `EACCES`.

**Test.** `stored/netcdf_noclobber_says_permission_denied`.

**Cost.** Each rank of such a create looks in the store once.
