# Two servers that followed a replaced catalog failed every save

**Showed.** With eight sound servers of ten, saves got `SHEAF_UNAVAILABLE`.

**Found by.** A tester who looked for twins of the operator's bugs.

**Cause.** Such servers take every attempt for fenced, and a writer believed more of them than parity covers.

**Fix.** A writer leaves them out, and gives up only when the rest is no quorum. Asking the catalog would also do, but aggregators have no link to it. Safety never rested on the writer's giving up.

**Test.** `servers/two_servers_of_a_replaced_catalog_fail_all_saves`.

**Cost.** A writer that really is fenced has stripes refused by up to half of the servers before it stops.
