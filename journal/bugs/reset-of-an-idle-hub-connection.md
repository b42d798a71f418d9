# One reset of an idle connection failed every later nonblocking call

**Showed.** Between two nonblocking collective writes, a rank's connection to rank 0 was reset. All later ones on that handle failed.

**Found by.** A tester of the fix of [nonblocking calls](nonblocking-calls-made-alone.md), which caused it.

**Cause.** The hub took the end of any connection that had ever made a call for the loss of a rank, and the rank never connected again.

**Fix.** A rank tells the hub when a call has ended. Before it takes a lock or moves the shared pointer, it tries its connection with a request that changes nothing,
and makes a new one if that fails. The requests of a call [can be repeated](reset-in-a-nonblocking-call.md).

**Test.** `stored/reset_connection_fails_all_later_nonblocking_calls`.

**Cost.** One more round trip to rank 0 for a nonblocking call, a lock or the shared pointer. Not measured.
