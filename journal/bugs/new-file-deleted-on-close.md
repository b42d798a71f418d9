# A new stored file that was deleted on close came back

**Showed.** A job created a file and kept it open. Another handle's close deleted it, by `MPI_MODE_DELETE_ON_CLOSE`. The file that the job created next had the old bytes.

**Found by.** A tester of the fix of [its twin](deleting-a-file-that-is-only-a-draft.md).

**Cause.** That close removed only checkpoints, and left the job's draft.

**Fix.** It deletes as `MPI_File_delete` does.

**Test.** `stored/new_file_deleted_on_close_comes_back`.

**Cost.** The other handles on such a file then fail, as after `MPI_File_delete`.
