# On ordinary paths, `ncmpi_close` hung if one rank's own handle failed

**Showed.** One rank's write in independent mode failed, or another job saved the file. That rank's `ncmpi_close` gave an error, and the others' never returned.

**Found by.** A tester.

**Cause.** PnetCDF closes each rank's own handle first. If that fails, it returns without the common close.

**Fix.** Within `ncmpi_close`, such a handle passes its failure on to the common one, whose close then fails on all ranks.

A static PnetCDF's calls cannot be taken over, so its handles are known by their hints. It opens the common one with the hints that have the layer's mark.
It then asks that handle for its hints, and opens each second handle with that very object, which the program never gets.

**Test.** `paths/pnetcdf_close_hangs_if_one_ranks_handle_fails` and `static_pnetcdf_close_hangs_if_one_ranks_handle_fails`.

**Cost.** Each open and each `MPI_Info_free` looks through the process's open files. The static case was tried only with PnetCDF 1.12.
