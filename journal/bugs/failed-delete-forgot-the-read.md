# After a failed delete, a first save inherited from a checkpoint that the job never read

**Showed.** Under `SHEAF_FROM` a job read checkpoint 1, and tried to delete the file. The other run saved 2. An open that did not create the file then inherited from 2.

**Found by.** A tester of the note that a deletion leaves, which caused it.

**Cause.** That note hid the notes of all reads.

**Fix.** It is looked for by itself, and only by an open that may create the file.

**Test.** `stored/failed_delete_forgets_what_the_job_read`.

**Cost.** One more listing at the first open of a new file. Not measured.
