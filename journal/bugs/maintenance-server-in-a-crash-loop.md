# A maintenance server in a crash loop stops all repair

**Showed.** The maintenance server crashed every 15 s, and was back 2 s later. A lost disk was never rebuilt, and a second loss took the checkpoint. A killed job's lease never lapsed.

**Found by.** A tester, which was a language model.

**Cause.** Each boot found its own number in the owner's record, and went on before any other server might take over. It counted every outage and lease anew.

**Fix.** A server that has just started hands that record to one of the first six servers that answers, drawn by lot.
To remove the record would tell replaced hosts that nobody is in service. To let it lapse would stop maintenance for 5 s at each restart.
To have all servers count outages would take probes from each to each.

**Test.** `servers/maintenance_server_in_a_crash_loop_stops_repair` and `servers/maintenance_server_in_a_crash_loop_keeps_a_dead_jobs_room`.

**Cost.** Maintenance moves whenever its server restarts, which takes up to 3 s.
