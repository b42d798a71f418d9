# Under `ulimit -v`, stuck files took all threads

**Showed.** A rank had 700 MiB to spare, and one file of each save stuck in its sync. The fourth or fifth save never ended. That breaks promise 84.

**Found by.** A tester who reviewed the fixes for stuck targets.

**Cause.** Under a limit, all calls to the file system share the threads of `frugal_threads.rs`. Another started only with room for a heap for each that existed, stuck or not.

**Fix.** While work waits, a task watches those threads. If none has taken work for half a second, it starts another, which needs a stack and no heap of its own.
Within 160 MiB of the limit it waits ten seconds, so that a call which is only slow does not cost the room of a buffer.

**Test.** `folder/stuck_files_take_all_threads_under_ulimit`.
`folder/stuck_file_takes_the_last_thread_near_a_limit_on_memory` shows a case that is still open, and is expected to fail.

**Cost.** 2 MiB of addresses for each such thread. Unless the room is ample, glibc then makes no more heaps for the program's own threads either.

**Still open.** With no room for a stack beside the headroom, the call still waits for a stuck one to end.
