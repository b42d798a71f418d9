# A reader does not find a stored file that its job has just created

**Showed.** A job opened a new stored file with `MPI_MODE_CREATE`, and then with `MPI_MODE_RDONLY`, to read later what it would sync. The second open gave `MPI_ERR_NO_SUCH_FILE`,
in a folder and on servers. It succeeds on a plain file, after a sync, and once the file has a checkpoint. Nothing is lost.

**Found by.** A tester of the clients, with random calls that were checked against a model.

**Cause.** For a reader, `DraftStart::choose` counted the job's draft only once that had been synced. Until then a new file had nothing to start from.

**Fix.** If the job has such a draft, and all its members are open, the reader starts from an empty image. So it gets none of the bytes of a close that may yet fail.
The image counts as committed, so the reader cannot create the file.

**Test.** `stored/reader_does_not_find_its_jobs_new_file`, and a test each in `crates/core/src/draft.rs` and `testing/e2e/drafts.rs`.

**Cost.** On servers, a read-only open of a file that has no checkpoint reads the catalog once more. If the job has just created the file, it also stores an empty manifest.
