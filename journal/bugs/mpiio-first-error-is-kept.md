# A fault at a process's first use of a stored file failed all its later opens

**Showed.** The cluster file was away for a moment, or memory was short, at the first open. Every later open gave the same error.

**Found by.** A tester of the clients.

**Cause.** The process kept the result of its first try to connect, even if that was an error.

**Fix.** Only a connection is kept.

**Test.** `stored/first_open_in_a_fault_fails_all_later_opens`.

**Cost.** None.
