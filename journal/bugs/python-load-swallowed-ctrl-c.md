# Python: a load swallowed Ctrl-C and a handler's exit

**Showed.** A rank got SIGINT, or a handler's `sys.exit`, in a load. It raised `sheaf.Invalid`, so a program that starts cold after a failed load ran on.

**Found by.** A tester of [the fix that keeps such a rank in step](python-ctrl-c-out-of-step.md), which caused it.

**Cause.** Refusing the next call raises that call's error, which took the place of the interruption.

**Fix.** The rank still refuses, but then raises the interruption.

**Test.** `interfaces/python_load_swallows_ctrl_c_and_exit`.

**Cost.** None.
