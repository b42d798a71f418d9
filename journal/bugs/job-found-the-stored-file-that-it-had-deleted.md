# A job found the stored file that it had deleted

**Showed.** After `MPI_File_delete`, the job's own `stat` found the flat file or the signpost, and the open that followed failed.

**Found by.** A tester, which was a language model.

**Cause.** Only a look that had found nothing asked the store.

**Fix.** A look that finds a read-only file under a name of `SHEAF_FILES` asks too. This replaces a special case for netCDF.

**Test.** `stored/job_finds_the_stored_file_that_it_has_deleted`.

**Cost.** One question to the store for each such look.
