# With a full heap, a save to a folder gave `SHEAF_UNAVAILABLE`

**Showed.** In 3 runs of 500, a save with a full heap gave `SHEAF_UNAVAILABLE` on all ranks, where promise 27 asks for `SHEAF_NO_MEMORY`.

**Found by.** The test of [the reserve for small allocations](small-allocation-aborts.md).

**Cause.** glibc allocates as it lists a directory or resolves a path, and has no reserve. Its `ENOMEM` passed for the kernel's, which may pass and is tried again.

**Fix.** A listing then reads into a buffer on the stack. Without that, 6 saves in 10 gave `SHEAF_NO_MEMORY`, which had succeeded at a later try.
In a process that is within the headroom of its limit, any other `ENOMEM` of a folder's is the process's own shortage (`name_own_shortage` in crates/fs/src/folder/mod.rs).

**Test.** `folder/listing_without_memory_says_unavailable`, and `test_a_save_with_a_full_heap_does_not_end_the_process` in `bindings/tests/test_installed.py`.

**Cost.** In such a process, a passing shortage of the kernel's fails the call too.
