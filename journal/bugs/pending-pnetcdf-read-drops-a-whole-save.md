# A pending PnetCDF read drops a whole save

**Showed.** A model ended all its writes, and closed with an `ncmpi_iget` pending. PnetCDF cancels that, writes the whole file, and gives `NC_EPENDING`.
Through the layer the save was dropped, and the restart read the one before. It was kept before the fix for dropped writes.

**Promise.** None in words, since the close gives an error. A program that passes over that error saves without Sheaf.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** `ncmpi_close` in `bindings/mpiio/shim/pnetcdf.c` asks `ncmpi_inq_nreqs`, which counts reads too.

**Fix.** The layer cancels the reads before it counts, and still returns `NC_EPENDING`.

**Test.** `stored/pending_pnetcdf_read_drops_a_whole_save`.
