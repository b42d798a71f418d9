# A dead name server aborts MPI_Init (open)

**Showed.** An MPICH job whose `-nameserver` has died is aborted in `MPI_Init`, although it runs without the layer.

**Found by.** A review of the fix for shared name servers.

**Cause.** Each rank asks the name service there, and `mpiexec` ends the job if it cannot reach the server. A rank is given no error, and cannot tell beforehand that there is such a server.

**Fix.** None. Asking only at the first open by some ranks would spare the jobs that open files together. It would also drop the marks that [guard against a dead job's name](../job-names.md#the-election),
and that open, or `MPI_Finalize` in a job that opens nothing, would still abort. 
Those marks are the only guard on a shared server that does not give itself away, and a rank cannot learn which kind it has without asking.
So the abort stays: it comes before the program has begun, and what the marks prevent is the commit of a dead job's bytes.

**Test.** `testing/regressions/paths/dead_name_server_aborts_mpi_init`, which is expected to fail.

**Cost.** None.
