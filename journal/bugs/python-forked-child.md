# A forked Python child never exited

**Showed.** A child that never touched its parent's job or file hung in `sys.exit`.

**Found by.** The outside review.

**Cause.** Dropping the job waited for threads that only the parent has.

**Fix.** In another process than the one that joined, a job is forgotten, leaving it does nothing, and a call raises `Invalid`.

**Test.** `interfaces/python_forked_child_never_exits`.

**Cost.** None.
