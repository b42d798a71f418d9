# An exit handler that was registered after the open committed half an HDF5 save

**Showed.** `H5Fcreate`, `atexit` of a handler that calls `H5close`, and `exit(2)`. The restart could not read the last save.

**Found by.** A tester of the clients.

**Cause.** The layer [learns the status](hdf5-exit-committed-half-a-save.md) in a handler that it registers at the open. A later one ran before that.

**Fix.** It takes over `__cxa_atexit` and `on_exit`. Once a file has been opened for writing, it registers its handler again after each. To take over `exit` would miss a return from `main`.
It finds the C library's functions as it is loaded, also if that comes first. A tester found a hang and a crash without that.

**Test.** `stored/late_exit_handler_commits_half_an_hdf5_save`, `stored/first_exit_handler_hangs_a_plug_ins_constructor`,
`stored/layer_that_a_library_links_crashes_at_an_open`.

**Cost.** From then on each registration keeps 32 bytes more, or 64 if its library is unloaded, until the process ends. Each `dlclose` searches them all.

## What remains

The destructors of thread-local objects run before any exit handler, and are not told the status (`stored/thread_local_destructor_commits_half_an_hdf5_save`, expected to fail).
Not tried: it would need `exit` and `__libc_start_main` to be taken over in every program, and would still miss the C library's own calls of `exit`.
