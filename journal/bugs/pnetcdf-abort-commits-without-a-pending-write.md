# `ncmpi_abort` commits a save without its pending write

**Showed.** A model called `ncmpi_abort` after `ncmpi_enddef`, with one write pending. The restart read that save, with zeros for the write.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** In data mode the abort closes the file. The layer sees dropped writes only in `ncmpi_close`.

**Fix.** A close within `ncmpi_abort` or `NC4_abort` no longer commits a file that the same open has created. Both libraries would keep the values, so the file ends as
an unfinished HDF5 file does, and stays in sight. An ordinary file that is written in place gets its previous bytes back instead. The abort succeeds.
With a shared PnetCDF, an abort of any other file that drops a write fails as `ncmpi_close` does.

**Test.** `stored/pnetcdf_abort_commits_without_a_pending_write`, `stored/late_abort_replaces_the_last_save`, `stored/only_what_hdf5_and_netcdf_give_up_is_dropped`.
`stored/late_abort_beside_a_writer_replaces_the_last_save` shows a case that is still open, and is expected to fail.

**Cost.** A program that ends a new file with an abort and wants to keep it must close it instead. A walk of the stack in each close of a file that HDF5 or a static PnetCDF has created.

**Still open.** A stripped static program's late abort is seen only by the assertions in `ncmpio_abort`, on x86-64, and never for netCDF-4. A static PnetCDF's abort of a file that it has not created commits without a pending write.
A file that is written in place [beside another writer](pnetcdf-abort-removed-earlier-saves.md#beside-another-writer) has no copy after its first write. The job's next open then reads the aborted save, and a later job's is refused.
