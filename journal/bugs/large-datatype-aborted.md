# The MPI-IO layer aborted if it had no memory for a datatype's blocks

**Showed.** A rank near its limit of memory wrote with a datatype of four million blocks, and the layer called `MPI_Abort`.

**Found by.** Reading, while looking for the layer's exits.

**Cause.** One allocator, which aborts, served both small records and lists of any length. The last line's list of files used it too.

**Fix.** The call gives `MPI_ERR_NO_MEM`. The last line counts a file once for each rank, if there is no memory to do better.

**Test.** `paths/large_datatype_aborts_the_job`.

**Cost.** None. A failure to get a record of about a kilobyte, or four bytes a rank, still aborts, as it does in MPI itself. So does one in Rust's own small allocations.
