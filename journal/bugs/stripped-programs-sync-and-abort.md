# In a stripped static program, HDF5's own sync and `nc_abort` replaced the last save

**Showed.** [The close of a second id](close-of-a-second-hdf5-id.md) passed for a flush, so the program's end committed half a save. [`nc_abort`](netcdf-abort-replaced-the-last-save.md) committed an empty file and removed it.

**Found by.** A reading of the guide's limits.

**Cause.** Both were known only by the symbols on the stack.

**Fix.** HDF5's functions give their own names in their errors. On x86-64, `shim/stripped.c` knows one by the texts whose addresses its code takes. Elsewhere no sync of such a program counts.

`NC4_abort` uses no text. But netCDF syncs every file that it saves. So in a program with netCDF's messages, a close is refused if it would replace an HDF5 file by one with an empty root group that was never synced.
netCDF then returns that error before it removes the file.

**Test.** `stored/stripped_static_hdf5s_own_sync_commits_half_a_save`, `stored/stripped_static_netcdf_abort_removes_the_last_save`. The second makes netCDF's calls itself, since no static netCDF was to be had.

**Cost.** Such an `nc_abort` returns an error, after which HDF5 1.10 may crash as the program ends. So does that program's own `H5Fclose` of such a file, unless it has flushed it.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
