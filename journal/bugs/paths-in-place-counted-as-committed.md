# On ordinary paths, a file that was written in place counted as protected

**Showed.** ABINIT opens a second handle for each k-point. It was torn in five kills of six, and a whole run said "1 file committed, 0 left to MPI".

**Found by.** The outside review.

**Cause.** The first close commits, and the other handles then write in place, as promise 12 allows. Nothing told the user.

**Fix.** A handle looks at the job's record before its first change, and before its first after any close in its process. If the draft has been committed, the job prints the notice, once.
A commit by another process in between shows at the close, by the file's size and time. The file then counts as left to MPI, and not as committed.

**Test.** `paths/file_written_in_place_counts_as_protected`. ABINIT itself was not run again.

**Cost.** One read of the record at each of those looks, on rank 0 or on a rank that writes by itself. Not measured.
