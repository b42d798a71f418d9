# On ordinary paths, a PnetCDF job that had lost wrote into the winner's file

**Showed.** A job created a file, another saved it, and the first then wrote in independent mode. Its close failed, and the file was a mix of both jobs' bytes.

**Found by.** A tester.

**Cause.** The winner's commit removes the loser's record. Each rank's second handle found no draft, began one from the winner's file, and committed that.

**Fix.** While a process has a handle whose draft has gone from the record, its opens of that file for writing fail with `MPI_ERR_FILE_IN_USE`. An open by all of several ranks is a new save, and goes ahead.

**Test.** `paths/losing_pnetcdf_job_overwrites_the_winners_file`.

**Cost.** A job of one rank that has leaked such a handle cannot save the file again. An open beside another handle reads the record once or twice more.
