# Under `SHEAF_FROM`, a load that failed chose what the first save inherits

**Showed.** A job loaded checkpoint 1, and then failed to load 2. Its first partial save inherited from 2.

**Found by.** The outside review.

**Cause.** A load of arrays is two calls. The first only finds the checkpoint, but it was an empty read that succeeded, and so counted as the last read.

**Fix.** That call now says that it only finds, and does not count. The same holds for `pin` in Rust and `find` in Python.

**Test.** `folder/from_failed_load_chooses_the_parent`.

**Cost.** One more field in a message, so the protocol's version is 16.
