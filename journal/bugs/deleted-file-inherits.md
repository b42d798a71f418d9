# Under SHEAF_FROM, a file that was deleted and created again had the other run's bytes

**Showed.** A job called `MPI_File_delete`, created the file, and wrote 8 bytes. Its checkpoint had 1992 more.

**Found by.** A tester of the clients.

**Cause.** The other folder is never changed, and a file without a checkpoint begins from there.

**Fix.** The deletion leaves a note for the job, beside [those of its reads](mpiio-forgot-what-it-read-in-from.md). The job's next open that may create the file begins empty.
Other opens and other jobs still find the other run's file, as `SHEAF_FROM` promises.

**Test.** `stored/deleted_file_inherits_from_another_run`.

**Cost.** One more look in each deletion in a folder. Not measured.
