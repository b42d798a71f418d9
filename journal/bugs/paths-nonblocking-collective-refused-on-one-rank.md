# On ordinary paths, a nonblocking collective call that one rank refused hung the others (partly open)

**Showed.** After a rival's save, `MPI_File_iwrite_all` failed on the ranks that had not yet touched the draft. The others waited for ever.

**Found by.** A tester.

**Cause.** In such a call each rank makes the draft ready by itself. One that could not returned without making MPI's call.

**Fix.** It takes part with a count of zero, waits for that, and then gives its error.

**Test.** `paths/nonblocking_collective_write_hangs_after_a_rivals_save` and `nonblocking_collective_read_hangs_after_a_rivals_save`.

**Cost.** On that rank the failing call waits for the others.

**Still open.** A tester found that this wait hangs ranks that pass a message between their starts (`refused_nonblocking_collective_waits_for_the_others`).
Giving the program the empty request was tried, and undone: another tester found that the write then passed for done, and a read gave the old bytes
(`refused_nonblocking_collective_write_passes_for_done`). What is left to try is a request of Sheaf's own that drives MPI's, and then gives the error.
