# A join without memory gave two statuses

**Showed.** A rank without room for a thread and the headroom got `SHEAF_NO_MEMORY`. The others waited for it, and got `SHEAF_PEER_LOST`. That breaks promises 4 and 27.

**Found by.** The work on [failing a call for lack of memory](../no-memory.md), which left it.

**Cause.** A rank could reach the others only from its thread.

**Fix.** It joins on the caller's thread, and brings its error along, as a rank with a wrong setting does.

**Test.** `interfaces/join_without_memory_gives_two_statuses`.

**Cost.** That rank now waits for the others to arrive.

**Still open.** With less than 2 MiB of room, where the bound was 34 MiB, it still fails alone. Its messages could otherwise end the process.
