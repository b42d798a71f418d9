# A program with much thread-local data crashed

**Showed.** A Fortran model with a `threadprivate` array of 2 MB died of `SIGSEGV` in `sheaf_join`. Through MPI-IO it died at its first stored file.

**Found by.** A tester of the interfaces.

**Cause.** glibc takes a program's thread-local data out of each new thread's stack. The library's threads had 2 MiB in all, so some 20 KB were left for their calls.

**Fix.** Each thread asks for 2 MiB more than glibc keeps in a stack, and the room under `ulimit -v` is reckoned with that size.

The first fix added up the data of all libraries. But one from `dlopen` keeps its data elsewhere, so a module with 256 MB of it made `sheaf_join` fail under `ulimit -v`,
as a tester found. The size now comes from glibc's `__pthread_get_minstack`. Only a C library without that gets the sum.

**Test.** `interfaces/large_thread_local_data_crashes_the_host` and `loaded_module_inflates_the_stacks`.

**Cost.** Larger stacks in such a program. glibc fills in the data for each thread, so that takes memory, as it does for any library's threads. `RUST_MIN_STACK` no longer sets their size.
