# A reader does not find a stored file that its job has just created (open)

**Showed.** A job opened a new stored file with `MPI_MODE_CREATE`, and then with `MPI_MODE_RDONLY`, to read later what it would sync. The second open gave `MPI_ERR_NO_SUCH_FILE`,
in a folder and on servers. It succeeds on a plain file, after a sync, and once the file has a checkpoint. Nothing is lost.

**Found by.** A tester of the clients, with random calls that were checked against a model.

**Cause.** For a reader, `DraftStart::choose` counts the job's draft only once that has been synced. Until then a new file has nothing to start from.

**Fix.** None was tried, for lack of time. The reader could start from the job's draft whenever the file has no checkpoint, and would then see writes that are stored but not synced, as MPI allows.
An empty start would be stricter, but on servers it needs a manifest, which an open of a missing file should not have to store.

**Test.** `stored/reader_does_not_find_its_jobs_new_file`.
