# A thread's heap took the headroom

**Shows.** Under `ulimit -v`, a rank now and then aborted with "memory allocation of 13 bytes failed", where it should have saved or got `SHEAF_NO_MEMORY`.

**Found by.** CI, in `no_memory::a_join_without_room_for_a_thread_is_refused`. That test is unchanged.

**Cause.** With 64 to 128 MiB of room, glibc maps 64 MiB for a new thread's heap, gives it back if it is not aligned, and tries again at each allocation: 40,000 times in one small job.
If that only just fitted, another thread's allocation failed meanwhile. One of 502 jobs with limits aimed at that range aborted.

**Fix.** Before the library starts a thread without ample room, it tells glibc to make no more heaps (`crates/net/src/os/stacks.rs`).

**Test.** `no_memory::no_threads_heap_takes_the_headroom_even_for_a_moment` reads the peak size, and so does not depend on the race. Before, 0 KiB were left at the peak.

**Cost.** Within about 230 MiB of a limit, threads that start later, also the application's, share heaps and their locks. Without a limit, two calls of `getrlimit` for each thread.
glibc ignores the setting in a process that has more than eight heaps, for which [the guide](../../docs/memory.md#what-is-not-covered) still advises `MALLOC_ARENA_MAX`.
