# PnetCDF commits a field that it could not move

**Showed.** A job added an attribute to a stored file, so that its header grew. One open of a segment gave `EACCES` meanwhile. `ncmpi_enddef` and `ncmpi_close` succeeded
on all ranks, and the new checkpoint had wrong cells. So it was with PnetCDF 1.12 and 1.15. That breaks promises 10, 56 and 138.

**Found by.** A tester of the clients.

**Cause.** PnetCDF moves its variables with a collective read and a write, and drops the read's error. Version 1.12 passes on `MPI_ERR_IO`, but not `MPI_ERR_ACCESS`.
Version 1.15 drops both. It then writes with a negative count, and drops that error too.
`FileState::transfer` in `crates/file/src/state.rs` takes neither a failed read nor a refused write for a loss, so the close commits.

**Fix.** A failed read through PnetCDF's common handle for writing counts as a lost write, so the close fails.

**Cost.** So it does after a failed read of the program's own, which cannot be told apart in a stripped program.

**Test.** `stored/pnetcdf_commits_a_field_that_it_could_not_move`.
