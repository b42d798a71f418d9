# `sheaf_join_comm` aborted a model of two languages

**Showed.** With one component in C and one in Fortran or Python, the join on the world's communicator aborted in `MPI_Bcast`, or waited out the lateness.

**Found by.** A tester of the clients.

**Cause.** Each language broadcast the run's name in its own way: with another length, another padding, or as a pickle.

**Fix.** All send 512 `MPI_BYTE`, padded with zeros. One shared function lost, since the library links no MPI.

**Test.** `interfaces/join_comm_of_two_languages_aborts_the_job`, and `test_coupled.py`.

**Cost.** None. All components must be compiled again together.
