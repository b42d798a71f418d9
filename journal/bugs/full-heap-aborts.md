# The MPI-IO layer aborted if there was no memory at all

**Showed.** With `malloc` exhausted, `MPI_File_iwrite_at_all` ended the job with `MPI_Abort`.

**Found by.** The fix of [large datatypes](large-datatype-aborted.md), which left it.

**Cause.** `allocate` aborted if it could not get the record of a request, an open file or an agreement. So did a gather, for four bytes a rank.

**Fix.** These calls are collective, so a rank that only returned an error would leave the others waiting. The layer's small allocations, in C and in Rust, now fall back on a reserve of 1 MiB, and the call goes on.

**Test.** `paths/full_heap_aborts_the_job`.

**Cost.** 1 MiB of addresses, which is untouched until it is needed, and one comparison at each release of memory.

**Still open.** The reserve starts over only when all its blocks are back. A job that goes on with a full heap can spend it, and is then aborted as before. MPI's own allocations get nothing from it.
