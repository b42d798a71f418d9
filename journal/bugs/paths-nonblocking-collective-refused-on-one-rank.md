# On ordinary paths, a nonblocking collective call that one rank refused hung the others

**Showed.** After a rival's save, `MPI_File_iwrite_all` failed on the ranks that had not yet touched the draft. The others waited for ever.

**Found by.** A tester.

**Cause.** In such a call each rank makes the draft ready by itself. One that could not returned without making MPI's call.

**Fix.** It takes part with a count of zero, waits for that, and then gives its error.

**Test.** `paths/nonblocking_collective_write_hangs_after_a_rivals_save`.

**Cost.** On that rank the failing call waits for the others.
