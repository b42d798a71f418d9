# `MPI_Abort` with the code 0 committed half an HDF5 save

**Showed.** Under MPICH, a job of one rank called `MPI_Abort(comm, 0)` half way through a save, or all ranks did so on `MPI_COMM_SELF`. The half-written file was committed.

**Found by.** A tester of the clients.

**Cause.** For a communicator of one rank MPICH calls `exit(code)`. HDF5's exit handler closed the file, and [only a status other than 0](hdf5-exit-committed-half-a-save.md) counted as an error.

**Fix.** The layer takes over `MPI_Abort`. A file that is open at that call is committed by no close and no `MPI_Finalize`, whoever makes it. So this needs no knowledge of HDF5, and holds for a stripped static one.

**Test.** `stored/mpi_abort_commits_half_an_hdf5_save`.

**Cost.** An exit handler's own close of such a file now fails, after which HDF5 1.10 may crash and hide the code. A file that the handler opens itself is still committed.
