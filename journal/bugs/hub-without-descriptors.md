# The shared pointer hung when rank 0 had fewer descriptors than there were ranks

**Showed.** Of 40 ranks under a limit of 56, 34 returned from `MPI_File_write_shared`, and none from the close.

**Found by.** The outside review.

**Cause.** A rank kept its connection to rank 0 until the close. Those that could not be accepted waited for ever.

**Fix.** If rank 0 has fewer than eight descriptors a rank, each hangs up after each use. A rank that is never accepted gives up after 400 s, with an error that names `ulimit -n`.

**Test.** `stored/shared_pointer_hangs_without_descriptors`, in `testing/regressions`.

**Cost.** Under such a limit, a new connection for each use of the shared pointer or a lock. Not measured.
