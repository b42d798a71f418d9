# An old cluster file on a writer ignored the racks

**Showed.** Servers were put into racks in every cluster file but one aggregator's. A save succeeded, one rack was lost, and the read gave `SHEAF_CORRUPT`.

**Found by.** The outside review.

**Cause.** Only the coordinator's file was compared with the cluster's list. Aggregators, and ranks that write to a draft, placed stripes by their own files.

**Fix.** A task and a draft's ticket carry the failure domains that have several servers. A writer keeps stripes apart by those and by its own file, so the save succeeds and is safe.

**Test.** `servers/old_file_on_aggregator_ignores_racks`; `a_writer_whose_file_lacks_the_racks_goes_by_the_roster`.

**Cost.** Two messages have a new field (protocol 16), of about two bytes for each server that shares a domain. No time was measured.
