# Python: Ctrl-C during a load put a rank out of step

**Showed.** A rank got SIGINT, or a handler's `sys.exit`, in a load, and caught it. Every later save failed.

**Found by.** A tester of [the earlier fix](python-rank-out-of-step.md).

**Cause.** Only an `Exception` made a rank refuse the call that the others had entered. Those two are not one.

**Fix.** Any `BaseException` does.

**Test.** `interfaces/python_ctrl_c_in_a_load_puts_a_rank_out_of_step`.

**Cost.** Such a rank raises only when the others have entered that call.
