# Two kills left a signpost that was refused

**Showed.** One job died between its commit and its new signpost, and the next within its own commit. The restart was refused.

**Found by.** A tester, which was a language model.

**Cause.** The second job's name replaced the first's in a text that still named the older checkpoint.

**Fix.** A commit first brings such a text up to date.

**Test.** `stored/two_kills_leave_a_signpost_that_is_refused`.

**Cost.** None.
