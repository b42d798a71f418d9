# On ordinary paths, a reader's `MPI_MODE_DELETE_ON_CLOSE` came too early, or was undone

**Showed.** The open failed with "no such file", and the file was gone unread. Or the reader's close deleted the file, and a writer's close brought it back.

**Found by.** The outside review.

**Cause.** A reader with no draft to join was left to MPI. MPI deleted the file when the layer closed it in order to open it again, and knew nothing of a draft that was begun later.

**Fix.** The layer keeps the flag from MPI, as it does for writers. At the program's close it deletes the file together with the job's draft.

**Test.** `paths/reader_deletes_the_file_before_it_reads` and `paths/file_deleted_on_close_comes_back`.

**Cost.** None.
