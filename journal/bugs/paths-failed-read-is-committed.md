# A failed read of a draft spoils the file that replaces a good one

**Showed.** Under Open MPI, PnetCDF moved a field of an ordinary file to make room for a longer header. One `pread` of the draft gave `EIO`.
`ncmpi_enddef` and `ncmpi_close` succeeded, the file was replaced by one with wrong cells, and no copy of the good one was left. That breaks promises 47 and 49.

**Found by.** A tester of the clients.

**Cause.** OMPIO reports success after a failed read, as it does after a short write, and PnetCDF writes what is in its buffer. So MPI alone is at fault too.
The layer watches for such writes, but `watched_pread` in `shim/failed_writes.c` passes over a failure while `is_in_read`, on the belief that the program is told.

**Fix.** A failed read through PnetCDF's common handle for writing spoils the draft, whatever MPI reports.

**Test.** `stored/pnetcdf_replaces_a_path_with_a_field_that_it_could_not_read`.
