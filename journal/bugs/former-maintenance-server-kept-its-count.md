# A former maintenance server reported degraded bytes for good

**Showed.** The cluster file changed while the maintenance server was cut off from the catalog. After the repair, `sheaf top` and the metric still had its old count.

**Found by.** A tester of the core.

**Cause.** A new file starts maintenance afresh, which skipped the step that withdraws the count.

**Fix.** Each start withdraws it.

**Test.** `servers/former_maintenance_server_reports_degraded_bytes_for_good`.

**Cost.** The metric is absent for a second after the file changes.
