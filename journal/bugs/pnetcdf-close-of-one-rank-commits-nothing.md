# On a stored file, one rank's `ncmpi_close` can commit nothing (open)

**Showed.** All ranks had a stored file open for writing. One opened it again with PnetCDF on `MPI_COMM_SELF`, wrote in independent mode, and closed that. The close succeeded, and a kill before the common close lost the write.

**Found by.** A tester, who attacked [the fix of its twin](paths-pnetcdf-close-hung.md). f2a3dec has it too.

**Cause.** From reading: PnetCDF's second handle hands its changes over, and `Handles::vote` counts those only for a handle of all the open's ranks.

**Fix.** Not tried, for lack of time. The process's very next close could take the changes, as it does on ordinary paths.

**Test.** `paths/pnetcdf_close_of_one_rank_commits_nothing`, which is expected to fail.
