# A look for a stored file called the program's error handler

**Showed.** A PnetCDF program that had set `MPI_ERRORS_ARE_FATAL` on `MPI_FILE_NULL` was aborted by `ncmpi_open` of a stored file that was missing, and by `NC_NOCLOBBER` of one that existed.
With a static PnetCDF it could not create its first checkpoint.

**Found by.** A tester of the clients.

**Cause.** PnetCDF asks whether a file exists by POSIX calls, which have no error handler. The layer answers by an `MPI_File_open`, whose failure called it.

**Fix.** Such an open returns its error and calls no handler. Nor does the one that finds a file for `NC_NOCLOBBER`.

**Test.** `stored/fatal_handler_ends_a_cold_start_of_pnetcdf`. Only PnetCDF 1.12.3 was tried.

**Cost.** None.
