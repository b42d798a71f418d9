# An exit handler's save hung if a signal had interrupted another

**Showed.** A signal's handler called `exit` during `sheaf_save`. The exit handler saved, and the rank never ended.

**Found by.** A tester of the clients.

**Cause.** The second call waited for a lock that the interrupted one held.

**Fix.** In C and Fortran, a save, a load or a leave of a job that is in a call is `SHEAF_INVALID` at once (`exclusive` in `ffi/convert.rs`).
The first call cannot be finished instead: its thread is stopped at an arbitrary instruction.

**Test.** `interfaces/exit_handler_hangs_after_a_signal_in_a_save`.

**Cost.** None.
