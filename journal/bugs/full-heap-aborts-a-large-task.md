# With a full heap, a save to a folder ended the process

**Showed.** `test_a_save_with_a_full_heap_does_not_end_the_process` failed in CI. Eight at a time, it failed in 160 of 200 runs of an optimised build,
always with "memory allocation of 33136 bytes failed". The others found room in a thread's heap. That breaks promise 26.

**Cause.** The state of the task that `Save::finish` leaves in the background had grown past 32 KiB. [The reserve](small-allocation-aborts.md) refused
such blocks, on the belief that all of them are asked for in ways that can fail. [An encrypted save](full-heap-aborts-an-encrypted-save.md) had disproved that before.
The first guess, a new thread or the tables of layouts, was wrong.

**Fix.** Blocks of 32 to 256 KiB have a reserve of their own, of 1 MiB. Then 500 of 500 runs passed.

| option | verdict |
| --- | --- |
| make that task smaller | No. The compiler chooses the size of every task and of every boxed future, and the next to grow would fail by chance again |
| assert each task's size while compiling | No. It would miss the futures that `async_trait` boxes |
| have Rust tell the reserve which allocations may fail | Begun and dropped. Every exported function catches panics through the MPI shim, which the C library lacks |
| a second reserve | Chosen. A block that could have been refused may take some of it, but nothing from the small ones. Under a limit most of those are refused before they ask |

A connection's long read-ahead is kept for good, so it now needs ample room under a limit.

**Test.** That test, and `test_the_reserve_has_room_for_the_state_of_a_large_task`, which does not depend on any task's size.

**Cost.** 1 MiB more of addresses, untouched until they are needed.
