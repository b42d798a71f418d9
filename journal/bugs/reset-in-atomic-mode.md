# One reset in atomic mode fails the close (open)

**Showed.** A connection to the hub was reset during an atomic write. That write, the next and the close failed, on all ranks. Nothing was committed, and nothing false was reported.

**Found by.** A tester of the fix for resets in nonblocking calls.

**Cause.** The lock ends with its connection, so the write may not have been atomic, and that spoils the draft.

**Fix.** None yet, for lack of time. A lock would have to outlast its connection.

**Test.** `stored/reset_in_atomic_mode_loses_the_file`, which is expected to fail.

**Cost.** None.
