# Ranks that named their own files all read the first

**Showed.** A model opened `rst.0` and `rst.1` in one call on `MPI_COMM_WORLD`. Under `SHEAF_FILES` every rank read `rst.0`.

**Found by.** A tester, which was a language model.

**Cause.** MPI forbids that, but both MPIs allow it. The layer routed the open by rank 0's path, and compared only names that have the prefix.

**Fix.** The ranks compare their paths and working directories. If those differ and any path is Sheaf's, they compare the names in the store, or else the files' names and the inodes of their directories. The open fails on all unless one of those agrees, or it only reads ordinary files, which MPI opens on each rank. Devices are not compared, since each node numbers them by itself.

**Test.** `stored/ranks_that_name_their_own_files_all_read_the_first`, and `stored/ranks_of_an_open_must_mean_one_file`.

**Cost.** One more reduction in each open by several ranks. Only ranks that spell the path differently ask the file system.
