# A stuck read that a restart had got round hung its leave

**Showed.** One read never returned on one node. The restart and the next save succeeded, and that node's leader then stayed in `sheaf_leave`. That breaks promise 115.

**Found by.** A tester of folders.

**Cause.** Dropping the `Runtime` (crates/net/src/os/runtime.rs) joined the threads on which reads, and a flat save's writes and syncs, run. Under `ulimit -v` it joined those of all calls.

**Fix.** For a folder it waits a second for each set of threads, and then leaves them. Such a thread cannot touch the application's memory:
it reads into and writes from Sheaf's own buffers, and the application's are reached only through a loan that ends with the call.

**Test.** `folder/stuck_read_that_was_got_round_hangs_the_leave`.

**Cost.** The thread, its descriptor and its buffer stay until the call returns.
