# A retirement failed a save whose commit was in doubt

**Showed.** A save got `SHEAF_UNAVAILABLE` because a server was retired after it had confirmed.

**Found by.** The simulator, on fresh seeds at 58ee616e: `retiring` 7902988.

**Cause.** Such a save moves its stripes and commits again. But here the catalog had restarted under the first commit, which a recovery might have brought back.
To rule that out the refusal was recorded and made durable, and so it was the call's outcome. A close did the same.

**Fix.** Any durable change rules the first commit out, so an empty one is logged. The attempt stays open, and commits again.

**Test.** The scenario `retirement-in-doubt`.

**Cost.** None.
