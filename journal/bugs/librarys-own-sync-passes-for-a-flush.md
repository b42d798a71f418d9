# A save that stopped before its first value was committed

**Showed.** A model created its HDF5 or netCDF-4 restart file, met an error, and stopped with status 0 or through `MPI_Finalize`. The empty file replaced the last save.

**Found by.** A tester of the connectors.

**Cause.** There were two, which a trace of MPI's calls told apart.

- `nc_enddef` calls `H5Fflush`, and the layer took any sync for the program's flush. A later `nc_redef` and `nc_enddef` thus committed half a save too.
  So did PnetCDF with `NC_SHARE`, which syncs after the header and after each write.
- The first guess for HDF5 was a sync within `H5Fcreate`. Version 1.10.8 makes none. But if it shuts down before it has read or written anything, its close only sets the size,
  and writes no byte. The layer counted only writes as changes.

**Fix.** Creating a file needs a flush too. A library's sync is no flush unless it is within the call that asks for one (`shim/library_syncs.c`).
`MPI_Finalize` heeds that too, for a file that no library closes. In a stripped program with a static netCDF or PnetCDF no sync counts, so it must close its files.

The first version listed the functions in which a library syncs by itself. A tester found [one](close-of-a-second-hdf5-id.md) gap in that list, and [another](pnetcdfs-sync-after-put-vard.md).

**Test.** `stored/save_that_stops_before_its_first_value_is_committed`, `stored/librarys_own_sync_commits_half_a_save`.

**Cost.** Up to two walks of the stack for each sync of such a file, and one search of the program's constants at its first. Not measured.
