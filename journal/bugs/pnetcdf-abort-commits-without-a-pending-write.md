# `ncmpi_abort` commits a save without its pending write

**Showed.** A model called `ncmpi_abort` after `ncmpi_enddef`, with one write pending. The restart read that save, with zeros for the write.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** In data mode the abort closes the file. The layer sees dropped writes only in `ncmpi_close`.

**Fix.** None yet.

**Test.** `stored/pnetcdf_abort_commits_without_a_pending_write`.
