# On ordinary paths, a nonblocking collective call that one rank refused hung the others

**Showed.** After a rival's save, `MPI_File_iwrite_all` failed on the ranks that had not yet touched the draft. The others waited for ever.

**Found by.** A tester.

**Cause.** In such a call each rank makes the draft ready by itself. One that could not returned without making MPI's call.

**Fix.** It takes part with a count of zero. The program gets that request, and the wait or test that ends it gives the error.
The request is MPI's own, so MPI advances it in the same order as on the other ranks.

Two earlier fixes caused bugs. Waiting for the empty call at its start hung ranks that pass a message between their starts. Giving the program
the request without the error let the write pass for done.

**Test.** In `paths/`: `nonblocking_collective_write_hangs_after_a_rivals_save` and `nonblocking_collective_read_hangs_after_a_rivals_save`. For the earlier fixes,
`refused_nonblocking_collective_waits_for_the_others`, `refused_nonblocking_collective_write_passes_for_done` and `refused_nonblocking_collective_fails_its_own_request`.

**Cost.** The layer takes over `MPI_Request_free` too. Each wait and test reads one more pointer.
