# Python: a forked child waited for ever for its parent's save

**Showed.** The parent forked during a save in the background, and the child's `Saving.wait()` never returned.

**Found by.** A tester of [the earlier fix](python-forked-child.md).

**Cause.** It waited for a thread that only the parent has.

**Fix.** It raises `Invalid`, as the job's calls do.

**Test.** `interfaces/python_forked_child_waits_for_ever_for_a_save`.

**Cost.** None.
