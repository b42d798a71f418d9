# `sheaf up` without its data disk starts an empty cluster

**Showed.** A cluster's `data/` was empty, as when its disk is not mounted. `sheaf up` warned that the catalog is lost, and succeeded. The empty
catalog was in use at once, with no recovery, and a restart got `SHEAF_NOT_COMMITTED`.

**Found by.** A tester of the operator's tools.

**Cause.** `replace_lost_catalog` (crates/local/src/start.rs) knows that the cluster is not new, but formats a catalog as for a new one, and leaves it
to the servers to object. Their folders are missing too, so they verify it.

**Fix.** `sheaf up` refuses if the catalog's folders and those of all servers are missing or empty, and says how to begin anew. Formatting a catalog that is marked as
outdated would also stop jobs, but would leave files on the bare mount point.

**Test.** `servers/up_without_its_data_disk_starts_the_model_cold`.

**Cost.** A cluster can no longer be emptied by removing only its `data/`.
