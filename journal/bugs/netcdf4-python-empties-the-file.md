# netCDF4 for Python empties the file that it appends to

**Showed.** Three jobs each appended a record with `netCDF4.Dataset("sheaf:history.nc", "a", parallel=True)`. All succeeded with no warning, and the file had only the last record.
After `keep` such appends the others are gone for good. That breaks promises 56 and 138.

**Found by.** A tester of the clients.

**Cause.** The package takes the mode `a` for `w` if it finds nothing at the path. The program itself makes no call past netCDF.
`shim/netcdf.c` and `shim/local_files.c` answer such questions about a stored file only for netCDF's and PnetCDF's C libraries.

**Fix.** A `stat` finds a stored file if that package is on the caller's stack, and the thread may call MPI.

**Test.** `stored/netcdf4_python_empties_the_file_that_it_appends_to`.
