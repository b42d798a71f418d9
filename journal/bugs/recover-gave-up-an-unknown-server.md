# `sheaf recover --without` took a number that no server has

**Showed.** The command succeeded, and every server set all that it had aside.

**Found by.** Not recorded. It was on a list of open leads.

**Cause.** Nothing checked the numbers.

**Fix.** It refuses a number that is in no cluster file and in no server's copy of the catalog, before it changes anything.

**Test.** `servers/recover_gives_up_an_unknown_server`.

**Cost.** After a restore, a server that was added since can be named only if the cluster file still lists it. Otherwise naming it had no use.
