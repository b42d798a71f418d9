# On ordinary paths, a draft that was not watched was committed without a write

**Showed.** A rank could not look at its draft in the open. The program emptied the file, a nonblocking write found no room, and the close committed half of it.

**Found by.** A tester of the clients, by reading.

**Cause.** Not being able to watch was noted once, as a lost write, and emptying a draft forgives those.

**Fix.** Such a handle notes a loss after each change, and at its close.

**Test.** `paths/emptied_draft_is_not_watched`.

**Cost.** None.
