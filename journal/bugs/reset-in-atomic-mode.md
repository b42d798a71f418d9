# One reset in atomic mode failed the close

**Showed.** A connection to the hub was reset during an atomic write. That write, the next and the close failed, on all ranks. Nothing was committed, and nothing false was reported.

**Found by.** A tester of the fix for resets in nonblocking calls.

**Cause.** The lock ended with its connection, so the write may not have been atomic, and that spoils the draft.

**Fix.** A lock outlasts a reset. Every request has a serial number and is sent again on a new connection, so the shared pointer survives a reset too. The hub ignores a rank's older connections.
A rank that gives its lock back is told whether it still had it. This replaces the [trial of an idle connection](reset-of-an-idle-hub-connection.md).

**Test.** `stored/reset_in_atomic_mode_loses_the_file`, and two cases in `bindings/mpiio/src/hub/state.rs`.

**Cost.** If a rank cannot connect again, others wait 10 minutes for its lock. A lock or a move of the shared pointer has one round trip fewer.
