# One server's old cluster file stopped all repair

**Found by.** The outside review.

**Showed.** The maintenance server's file listed an aggregator that was gone, or old addresses of two servers. A replaced server was not rebuilt in 80 s.

**Cause.** Repair used only the listed aggregators, and the maintenance server stepped aside only for servers that were unlisted or had another identity.

**Fix.** If no listed aggregator answers, the servers rebuild, as they do where none is listed. A maintenance server whose repairs mend nothing for 10 s, while it cannot reach some server, hands over to another.

**Test.** `servers/maintenance_server_with_old_file_stops_repair`.

**Cost.** With old addresses, repair starts after about 20 s and not 10. If no server can do better, each tries once and then stays for ten minutes, and each change leaves about 7 s without maintenance.
