# On ordinary paths, a nonblocking collective call that one rank refused hung the others (partly open)

**Showed.** After a rival's save, `MPI_File_iwrite_all` failed on the ranks that had not yet touched the draft. The others waited for ever.

**Found by.** A tester.

**Cause.** In such a call each rank makes the draft ready by itself. One that could not returned without making MPI's call.

**Fix.** In a write it takes part with a count of zero, and gives the program that request. A first fix waited for it within the start, and a tester found that this hung ranks that pass a message before they wait.

**Test.** `paths/nonblocking_collective_write_hangs_after_a_rivals_save` and `refused_nonblocking_collective_waits_for_the_others`.

**Cost.** The start and the wait succeed, with a count of zero. Sheaf prints the error and calls the file's error handler at the start, and the close fails.

**Still open.** A read still returns its error without taking part (`nonblocking_collective_read_hangs_after_a_rivals_save`). An empty request would pass for a success, and no close would fail.
It needs a request of Sheaf's own that drives MPI's, and then gives the error.
