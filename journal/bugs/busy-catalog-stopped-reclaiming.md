# Beside a busy catalog, the last servers freed nothing

**Showed.** Beside 80 to 150 small calls a second, three of six servers kept 18 expired checkpoints until the first lull.

**Found by.** A tester of servers.

**Cause.** A deletion names a position in the log, and a server remembers only the last 256. The servers delete in turn over two ticks, always in
the same order, so the last ones refused in every round.

**Fix.** After a round in which a server has failed to delete, all delete at once. Sending a newer position would not be safe, since the catalog
and the servers may have been put back from a backup meanwhile.

**Test.** `servers/busy_catalog_stops_reclaiming`.

**Cost.** In such a round all disks free space together, which can slow a call.
