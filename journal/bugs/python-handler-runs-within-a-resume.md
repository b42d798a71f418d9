# A signal's handler hung a resume, or lost its exception

**Showed.** A handler that called the job waited for ever. Ctrl-C, `sys.exit` and a handler's own exception became `Invalid`.

**Found by.** A tester, which was a language model.

**Cause.** The resume ran Python with the job's lock held, and Python runs a pending handler before the callback's first line.

**Fix.** The resume takes the job out from under the lock. Meanwhile `saving` answers, `leave` takes effect when the callback returns, and other calls are `Invalid`. Pending handlers are run by themselves once the checkpoint is found, so their exceptions are not taken for mistakes in the layout.

**Test.** `interfaces/python_signal_handler_runs_inside_a_resume`, `python_resume_swallows_ctrl_c_and_exit` and `python_load_hides_a_handlers_exception`.

**Cost.** Another thread's call during a resume is refused, where it used to wait.
