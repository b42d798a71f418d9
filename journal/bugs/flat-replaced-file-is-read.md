# Under `SHEAF_FILES`, a flat file that had been replaced read as the old one

**Showed.** A user moved another restart file over `DIR/c.rst`. An open of that path for reading succeeded, and gave the checkpoint's bytes.

**Found by.** The outside review.

**Cause.** The routes leave it to the store to tell a flat file from somebody else's, and the store asked only for writers.

**Fix.** An open for reading asks too, if `SHEAF_FILES` matches its name, and gets `SHEAF_CONFLICT`. The message names `sheaf import`.

**Test.** `stored/replaced_flat_file_reads_as_the_old_one`.

**Cost.** In a copy without marks, such an open reads the whole file once more, until the first save. Not measured.
