# The alert for a late checkpoint falls silent

**Showed.** Prometheus 2.42 had the settings and the five alerts of docs/watching.md, with 20 s in place of the hour. The alert for the file `model` was firing.
It stopped when 100 other files had been saved. It also stopped when the catalog was lost and an empty one took its place, with either kind of catalog.
No job could then join or save, and none of the five alerts fired.

**Found by.** A tester of collective saves and restarts.

**Cause.** `describe_checkpoints` in `cli/src/metrics/roles.rs` gives series only for the 100 files saved last, and none if it cannot read the catalog.
`time() - max(...) > 3600` is empty without its series. Meanwhile `sheaf_degraded_bytes` keeps its last count, `sheaf_up` is 1, and no alert names `catalog_outdated`.

**Fix.** The alerts are the guide's, so the fix is there: a missing series now raises one, and so does `catalog_outdated`. The new rules were not run in Prometheus.
Keeping every file's series lost, since a catalog can have 40,000 files.

**Test.** `servers/alert_for_a_late_checkpoint_falls_silent`.

**Cost.** A site that saves 100 other files between two of the watched one gets that alert needlessly.
