# `ncmpi_open` named no dead job's draft

**Showed.** A job created a file, synced it and died. The restart's `ncmpi_open` gave `NC_ENOENT`, and nothing said where the bytes were.

**Found by.** The outside review.

**Cause.** PnetCDF looks at the path first, and never reaches `MPI_File_open`, which names drafts.

**Fix.** The layer already sees that look, in order to redirect it to the job's own draft. If there is no file, it now names the others' there.

**Test.** `paths/pnetcdf_open_names_no_leftover`.

**Cost.** One `stat` in each `ncmpi_open`.
