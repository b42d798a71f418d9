# Opening a stored file in an MPI session aborted the job

**Showed.** A program that had called only `MPI_Session_init` was aborted in `MPI_File_open`.

**Found by.** A tester of the connectors.

**Cause.** The layer uses `MPI_COMM_WORLD` and `MPI_COMM_SELF`, which such a program lacks.

**Fix.** Without `MPI_Init`, an open or a deletion of a stored file is refused with that reason, and a path is left to MPI with a notice. To support sessions would be a feature: the job's name and its end both rest on those communicators.

**Test.** `stored/open_in_an_mpi_session_aborts_the_job`.

**Cost.** None.
