# Asking for a file's format after `MPI_Finalize` aborted

**Showed.** `ncmpi_inq_file_format`, which needs no MPI, aborted a job under `SHEAF_PATHS`.

**Found by.** The outside review.

**Cause.** Sheaf asked MPI for the job's name, having checked only that MPI had started.

**Fix.** After `MPI_Finalize` the call is passed on, as it is before `MPI_Init`. No draft is open then.

**Test.** `testing/regressions/paths/format_query_after_finalize_aborts`.

**Cost.** None.
