# `MPI_Abort` with code 0 commits half an HDF5 save

**Shows.** Under MPICH, `MPI_Abort` with code 0 on a communicator of one rank commits half an HDF5 save. Give it another code.

**Found by.** A tester.

**Cause.** That call is `exit(0)` there, so HDF5 closes the file, and the layer sees no error.

**Open.** A fix is written (0001424e), but there was no time to attack it and run CI, so it is [not applied](../unapplied-fixes.md).

**Test.** `stored/mpi_abort_commits_half_an_hdf5_save`, expected to fail.
