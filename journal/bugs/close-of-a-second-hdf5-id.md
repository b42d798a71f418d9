# The close of a second HDF5 id passed for a flush

**Showed.** A model wrote one of two fields, called `H5Fclose(H5Freopen(file))`, and stopped through `MPI_Finalize`. It never called `H5Fflush`. The restart read `2 0`, where the last whole save was `1 1`.

**Found by.** A tester of the connectors.

**Cause.** HDF5 syncs by itself when it closes one of several ids of a file. `of_hdf5` in `shim/library_syncs.c` does not list that close.

**Fix.** A sync of HDF5's counts only within `H5Fflush`, and in a file of netCDF's only within `nc_sync`. A stripped static HDF5 needed [another fix](stripped-programs-sync-and-abort.md).

**Test.** `stored/close_of_a_second_hdf5_id_commits_half_a_save`.

**Cost.** One walk of the stack for each open for writing.
