# A join on a small stack crashed the model

**Showed.** SIGSEGV in `sheaf_join` on a thread with up to 80 KiB of stack, and in a save with 32 KiB.

**Found by.** A tester of the clients.

**Cause.** A call ran on its caller's stack, whatever was left of that.

**Fix.** With less than 256 KiB left, a call from C or Fortran runs on a fresh thread, as one from an exit handler does. So does a join in any language.
Always doing so lost, for a thread's start in every call.

**Test.** `interfaces/join_on_a_small_stack_crashes_the_host`.

**Cost.** A thread's start for each such call, also on a coroutine's stack, whose size is unknown.
