# An abort of a file that is left to MPI stops the next job

**Showed.** On a disk that Sheaf took for NFS, one rank called `ncmpi_create` and `ncmpi_abort`. The job ended well, but left an empty file and its mark, so the next job could not create the file.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `Guard::leave` in `crates/paths/src/guard.rs` notes `Ending::Abort` as a flaw, and so keeps the copy or the mark.

**Fix.** The guard was taken out. [Its successor](crash-in-place-goes-untold.md) puts the copy back after an abort.

**Test.** `paths/abort_of_a_file_that_is_left_to_mpi_stops_the_next_job`.
