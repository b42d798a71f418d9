# The MPI-IO layer aborted if there was no memory at all (partly open)

**Showed.** With `malloc` exhausted, `MPI_File_iwrite_at_all` ended the job with `MPI_Abort`.

**Found by.** The fix of [large datatypes](large-datatype-aborted.md), which left it.

**Cause.** `allocate` aborted if it could not get the record of a request, an open file or an agreement. So did a gather, for four bytes a rank.

**Fix.** These calls are collective, so a rank that only returned an error would leave the others waiting. The layer's small allocations fall back on a reserve of 2 MiB, and the call goes on.

The first reserve was a Rust allocator, and left three ways to abort. Rust's standard library goes round it for a new thread's records, so a job of two ranks was aborted every time.
glibc aborts if it has no memory to note the destructor of a thread's variable. And that reserve reused no block until all were back.
Now the linker sends each `malloc` in the layer through `shim/reserve.c`, which reuses blocks, and Rust keeps its own list of destructors.

**Test.** `paths/full_heap_aborts_a_thread_or_a_long_job`, and `paths/full_heap_aborts_one_nonblocking_call`.

**Cost.** 2 MiB of addresses, which are untouched until they are needed, and one comparison at each release of memory. The linker must know `--wrap`, and `dlclose` no longer unloads the layer.

**Still open.** A job that needs more than the reserve at one time is aborted (`paths/full_heap_aborts_the_job`). No reserve is enough for any number of calls under way,
and a rank that refused one would need a record too, to tell the others in its turn. MPI's own allocations get nothing from the reserve: with a heap that is really full,
two ranks that start such a write are ended by MPICH and by Open MPI, with the layer or without.
