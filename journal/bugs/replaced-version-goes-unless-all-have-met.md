# A replaced version went although another rank failed

**Showed.** No file was opened by all ranks. Those that had saved exited with 0, another with 1, and the replaced version was removed.

**Found by.** A reading of the guide's limits.

**Cause.** Without proof that all ranks have the layer, they could not agree on where to meet at their exit. The ranks of the close then decided alone.

**Fix.** Such a version stays unless the whole job has met. So that good runs still leave nothing, each rank with `SHEAF_PATHS` signs in at the name service in `MPI_Init`,
and rank 0 counts them in `MPI_Finalize` (`take_census` in `shim/job.c`). A roll call in `MPI_Init` lost: it would hold up every coupled run, and load the service in jobs that never need it.

**Test.** `paths/replaced_version_goes_although_another_rank_fails`, `paths/replaced_version_goes_although_an_unseen_rank_fails`.

**Cost.** One more request to the name service for each rank, and in a job with no open by all, some more at its end. Not measured.
Where a rank lacks the layer, the setting or the disk, or there is no name service, a good run leaves the version until the file is next opened for writing.
