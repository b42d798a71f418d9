# Fortran takes another thread's stack for the heap

**Showed.** An OpenMP thread added a shared local scalar, and saved. That gave `SHEAF_INVALID`, "is on the heap", unless it was the first thread. So in a `single` block a save fails by chance. Adding it in `add_fields` avoids that.

**Promise.** Rows 13 and 70.

**Found by.** A tester of the clients.

**Cause.** `sheaf_memory_mark` counts all as heap that is neither static nor on the calling thread's stack.

**Fix.** Nothing on a stack may now be added outside `add_fields`, so every thread is refused alike, and the message names the stack. The save succeeds once the variable has `save`.

**Test.** `interfaces/fortran_takes_another_threads_stack_for_the_heap`. Its first form asked that the save succeed, as the guide then said.
