# An HDF5 job that exited with an error committed half a save

**Showed.** Half way through a save all ranks called `exit(2)`. The half-written file was committed, and on an ordinary path the previous one was gone.

**Found by.** A tester of the clients.

**Cause.** HDF5 closes its open files in an exit handler, and the layer took that for the program's own close.

**Fix.** At HDF5's first open for writing the layer registers an exit handler, which thus runs before HDF5's. After a status other than 0, a close that HDF5 makes while it shuts down (`H5_libterm_g`) commits nothing, and the layer says so.
HDF5 is told that it has succeeded, since 1.10 crashes otherwise. The program never gets that result.

**Test.** `stored/hdf5_job_that_exits_with_an_error_commits_half_a_save`.

**Cost.** Such an exit now counts as a crash, also for a file that was complete and left open. An `H5Fclose` in the program's own exit handler still commits.

**What remains.** HDF5 is known by the name of the library that calls `MPI_File_open`, so a static HDF5, one behind a profiler, or one that does not export that flag, behaves as before.
If the program calls `MPI_Finalize` before it exits, as mpi4py does, HDF5 closes the file then, and nothing tells that from a save that is complete.
