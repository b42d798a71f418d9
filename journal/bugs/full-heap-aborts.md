# The MPI-IO layer aborted if there was no memory at all (partly open)

**Showed.** With `malloc` exhausted, `MPI_File_iwrite_at_all` ended the job with `MPI_Abort`.

**Found by.** The fix of [large datatypes](large-datatype-aborted.md), which left it.

**Cause.** `allocate` aborted if it could not get the record of a request, an open file or an agreement. So did a gather, for four bytes a rank.

**Fix.** These calls are collective, so a rank that only returned an error would leave the others waiting. The layer's small allocations, in C and in Rust, now fall back on a reserve of 1 MiB, and the call goes on.

**Test.** `paths/full_heap_aborts_the_job`, which failed every time. It now failed 2 of 585 runs, so it stays on the list of open bugs.

**Cost.** 1 MiB of addresses, which is untouched until it is needed, and one comparison at each release of memory.

**Still open.** The one of those two that was traced was glibc's abort: it cannot register the destructor of a thread's own variable without memory. And the reserve starts over only when all its blocks are back. A job that goes on with a full heap can spend it, and is then aborted as before. MPI's own allocations get nothing from it.
