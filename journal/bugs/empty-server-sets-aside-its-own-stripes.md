# An empty server sets aside the save that it joins

**Showed.** A dead server was started with an empty folder while a job saved. It logged `set_aside`, and kept its share of those saves until a purge. It also showed on many machines.

**Found by.** A tester, which was a language model.

**Cause.** A server takes stripes before it has first copied the catalog. It then took every object on its disk that no kept checkpoint had for a backup's, also those that it had just stored.
In a cluster that had ever been recovered, it also took the catalog's mark for a new recovery.

**Fix.** It judges only the objects that it had at its start. One that has started with nothing sets nothing aside, unless a recovery has come since it first read the catalog.
To refuse stripes until the first copy would do too, but would keep a server out of every save while it copies a large catalog.

**Test.** `servers/empty_server_sets_aside_the_save_that_it_joins`.

**Cost.** One more listing of the folder at a start.
