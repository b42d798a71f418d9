# Servers that had all lost their copies never caught up

**Showed.** After a recovery from damaged copies, every server set its objects aside dozens of times a second, and `sheaf recover` and all calls were refused.

**Found by.** A developer.

**Cause.** Before it follows a catalog, such a server asks the others about their copies. That makes their updates start again, and so ask again.

**Fix.** A server that has set its objects aside does not ask again.

**Test.** `servers/damaged_copy_passes_for_a_torn_one`, in which the recovery must succeed.

**Cost.** None.
