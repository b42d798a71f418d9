# The MPI-IO layer aborts if there is no memory at all (open)

**Showed.** With `malloc` exhausted, `MPI_File_iwrite_at_all` ended the job with `MPI_Abort`.

**Found by.** The fix of [large datatypes](large-datatype-aborted.md), which left it.

**Cause.** `allocate` aborts if it cannot get the record of a request, an open file or an agreement. So does a gather, for four bytes a rank.

**Fix.** None, and none was tried. These calls are collective, so a rank that only returned an error would leave the others waiting. To tell them it runs Rust code,
whose small allocations abort too, and MPI, which needs memory as well. A fix needs an allocator with a reserve, and there was no time for that.

**Test.** `paths/full_heap_aborts_the_job`, expected to fail.

**Cost.** None.
