# On a stored file, one rank's `ncmpi_close` could commit nothing

**Showed.** All ranks had a stored file open for writing. One opened it again with PnetCDF on `MPI_COMM_SELF`, wrote in independent mode, and closed that. The close succeeded, and a kill before the common close lost the write.

**Found by.** A tester, who attacked [the fix of its twin](paths-pnetcdf-close-hung.md). f2a3dec has it too.

**Cause.** PnetCDF's second handle handed its changes over, and only a handle of all its open's ranks took them. The common handle may have one rank.
It may also belong to an older open, since a new handle shares the newest.

**Fix.** The thread's next close of the file takes the changes, as on ordinary paths. If it belongs to another open, they are first put in the job's draft, and a failure there fails that close.

**Test.** `paths/pnetcdf_close_of_one_rank_commits_nothing` and `paths/pnetcdf_close_beside_a_newer_open_commits_nothing`.

**Cost.** Such a close now makes a commit. The next close of all ranks still makes one too, and the two count once for `keep`.
