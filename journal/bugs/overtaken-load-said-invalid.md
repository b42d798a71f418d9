# A load said `INVALID` after it had overwritten memory

**Showed.** The newest checkpoint expired under a load, and the next had another shape. All ranks got `INVALID`, with 16 MiB changed. After `sheaf rm` they got
`NOT_COMMITTED`. On either, a model goes on with what it takes for its initial fields.

**Cause.** A load of the newest tries again after an expiry, and passed on the second try's error as if there had been no first. Python has the same loop. Fortran uses C's.

**Fix.** Once a try has expired, a later `INVALID` or `NOT_COMMITTED` is `EXPIRED`, with both messages.

**Test.** `folder/load_of_a_wrong_shape_touches_memory`, in C and Python.

**Cost.** None.

**Found by.** The recorded check.
