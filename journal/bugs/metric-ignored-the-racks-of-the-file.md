# The metric of degraded bytes ignored the cluster file's racks

**Showed.** Servers were put in racks, and the catalog had yet to follow the files. `sheaf status` counted the crowded groups, while the metric and `sheaf top` showed zero.

**Found by.** Not recorded. It was on a list of open leads.

**Cause.** Maintenance reported what it was going to repair, and repair goes by the catalog's list.

**Fix.** It also counts the files that are crowded by its own cluster file.

**Test.** `servers/metric_ignores_the_racks_of_the_file`.

**Cost.** While the two lists differ, a check of a file reads its indexes once more.
