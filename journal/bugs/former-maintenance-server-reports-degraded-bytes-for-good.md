# A former maintenance server reports degraded bytes for good (open)

**Found by.** A tester of the core.

**Showed.** A server was dead, and the maintenance server was cut off from the catalog, so another took over. Meanwhile the operator replaced the dead one.
After the repair `sheaf status` had no degraded bytes, but `sheaf top` kept the old count. `sheaf_degraded_bytes` has the same source, so the guide's first alert
cannot end until that server is restarted. If the old count is zero, the alert's `absent` cannot fire.

**Promise.** Rows 171 to 173.

**Cause.** `with_latest` in `cli/src/role.rs` drops `Maintenance::run` when the cluster file changes. That skips the `report_degraded(None)` in
`coordinator/src/maintenance/mod.rs`, and the new run only stands by.

**Test.** `servers/former_maintenance_server_reports_degraded_bytes_for_good`.
