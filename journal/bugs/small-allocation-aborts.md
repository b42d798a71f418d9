# With no memory left, the C library ended the process (partly open)

**Showed.** A program had no headroom set aside, filled its heap, and saved one number. Each rank ended with "memory allocation of 1 bytes failed". That breaks promise 26.

**Found by.** The work on [failing a call for lack of memory](../no-memory.md), which left it.

**Cause.** Rust aborts if a small allocation fails, and only [the MPI-IO layer](full-heap-aborts.md) had a reserve for those.

**Fix.** The installed `libsheaf.so` is linked with the same reserve.

**Test.** `test_a_save_with_a_full_heap_does_not_end_the_process` in `bindings/tests/test_installed.py`.

**Cost.** 2 MiB of addresses. `dlclose` no longer unloads the library.

**Still open.** A call that needs more than the reserve is aborted. What Cargo links has none: Python's module, Rust programs, and a checkout's `libsheaf.so`.
