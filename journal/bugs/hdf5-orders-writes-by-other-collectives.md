# On a stored file, an HDF5 program committed older bytes and read stale metadata

**Showed.** Of two collective `H5Dwrite`s that convert their type, the older was read and committed. If only rank 0 wrote metadata, the others read old bytes of it.
Every call succeeded.

**Found by.** A tester of the clients.

**Cause.** Independent writes wait in their rank's buffer, and the layer took it that HDF5 orders them only by barriers and changes of view. It also orders them
by the `MPI_Allreduce` that begins a collective transfer, and by the `MPI_Bcast` after rank 0 has written metadata.

**Fix.** Those two publish a file's writes if they are called on the very communicator with which HDF5 has opened it (`shim/hdf5.c`). That is HDF5's own duplicate,
so it has exactly the file's ranks. They agree at the open whether the caller is HDF5, so that all publish together or none does.
A static HDF5 is known by the name of one of its settings, and by a communicator that returns errors. In HDF5 1.10.8 and 1.14 the other collectives only follow such an `MPI_Allreduce`.

**Test.** `stored/hdf5_collective_write_loses_to_an_older_one`, `stored/hdf5_reads_stale_metadata_if_one_rank_writes_it`.

**Cost.** Three small collectives more for each of HDF5's, and its broadcasts now wait for all ranks. A converted write is published like any collective one.
A static HDF5 under `MPI_THREAD_MULTIPLE` publishes as a barrier then does, with three syncs after each write.
On a crowded machine, 3 ranks saved ten datasets of 24 MB in a folder in a median of 1.3 s, against 1.1 s before, and 500 tiny ones in 2.4 s against 1.7 s.
Runs of one build differed by a factor of 2 to 8, so these are rough.
Other programs pay one test in each of the two calls, and one `MPI_Allreduce` in each open of a stored file for writing.

**Still open.** HDF5 is not recognised behind a profiler that is loaded first and takes over `MPI_File_open`, nor is a static 1.8
(`stored/hdf5_behind_a_profiler_commits_an_older_write` shows the first). A search of the stack for HDF5 might mend the first, and has not been tried.

**Later.** What is open here has since had an attempt, which is [not applied](../unapplied-fixes.md).
