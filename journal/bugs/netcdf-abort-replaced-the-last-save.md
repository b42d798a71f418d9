# `nc_abort` of a new netCDF-4 file replaced the last save

**Showed.** After `nc_create_par` and `nc_abort`, the newest checkpoint was a netCDF file without variables. Under `SHEAF_PATHS` there was no file.

**Found by.** A tester of the clients.

**Cause.** As [with PnetCDF](pnetcdf-abort-removed-earlier-saves.md): netCDF closes the file, which committed it, and then calls `remove`.

**Fix.** A close within `NC4_abort` drops the draft if the file was created and never synced. netCDF syncs when it leaves define mode, and from then on its abort is [only a close](pnetcdf-abort-commits-without-a-pending-write.md).
The layer takes over `remove`, and skips that of the dropped file within the same call. The function is found [as `H5Fcreate` is](refused-hdf5-create-committed-an-empty-file.md), so not in a stripped program with a static netCDF.

**Test.** `stored/netcdf_abort_replaces_the_last_save`. `stored/only_what_hdf5_and_netcdf_give_up_is_dropped` has the saves and deletions that must still take effect.

**Cost.** A walk of the stack in the close of a file that was created, not on `MPI_COMM_WORLD`, and never synced. A program that counts on `nc_abort` to remove the previous file must delete it.
