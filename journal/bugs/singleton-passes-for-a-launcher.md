# The children of drivers that had started MPI each became a job of one

**Showed.** `sheaf run -n 2` started a driver, which called `MPI_Init` of Open MPI and ran the model as its child. Each model joined as rank 0 of 1, with success. Before the innermost launcher was believed, they were a job of two.

**Found by.** A tester of the clients.

**Cause.** Open MPI sets `PMIX_RANK=0` and `PMIX_NAMESPACE` in a program that it has not launched, and a child inherits them. `innermost` in `launcher/nesting.rs` takes that for a launch, since `has_launched` accepts the namespace.

**Fix.** The variables of PMIx overrule no launcher if they are a singleton's, as `OMPI_MCA_ess` or the namespace shows.

**Test.** `interfaces/children_of_drivers_with_mpi_each_become_a_job_of_one`.

**Cost.** None.
