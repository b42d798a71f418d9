# On a stored file, an HDF5 program committed older bytes and read stale metadata

**Showed.** Of two collective `H5Dwrite`s that convert their type, the older was read and committed. If only rank 0 wrote metadata, the others read old bytes of it.
Every call succeeded.

**Found by.** A tester of the clients.

**Cause.** Independent writes wait in their rank's buffer, and the layer took it that HDF5 orders them only by barriers and changes of view. It also orders them
by the `MPI_Allreduce` that begins a collective transfer, and by the `MPI_Bcast` after rank 0 has written metadata.

**Fix.** Those two publish a file's writes if they are called on the very communicator with which HDF5 has opened it (`shim/hdf5.c`). That is HDF5's own duplicate,
so it has exactly the file's ranks. They agree at the open whether the caller is HDF5, so that all publish together or none does.
At first only the direct caller counted, which a profiler hides, and a static HDF5 needed a communicator that returns errors, which one before 1.10.5 lacks.
Now any open counts that is not on `MPI_COMM_WORLD`, if the stack has a program or library with HDF5's name, or with that of one of its settings (`shim/callers.c`).
In HDF5 1.10.8 and 1.14 the other collectives only follow such an `MPI_Allreduce`.

**Test.** `stored/hdf5_collective_write_loses_to_an_older_one`, `stored/hdf5_reads_stale_metadata_if_one_rank_writes_it`,
`stored/hdf5_behind_a_profiler_commits_an_older_write`, `stored/old_static_hdf5_commits_an_older_write`. The last imitates an old HDF5, and no real one was run.

**Cost.** Three small collectives more for each of HDF5's, and its broadcasts now wait for all ranks. A converted write is published like any collective one.
An HDF5 that is static or behind a profiler, under `MPI_THREAD_MULTIPLE`, publishes as a barrier then does, with three syncs after each write.
On a crowded machine, 3 ranks saved ten datasets of 24 MB in a folder in a median of 1.3 s, against 1.1 s before, and 500 tiny ones in 2.4 s against 1.7 s.
Runs of one build differed by a factor of 2 to 8, so these are rough.
Other programs pay one test in each of the two calls, and one `MPI_Allreduce` in each open of a stored file for writing.
Unless that is on `MPI_COMM_WORLD`, it also searches the code and constants of all that is on the stack.
A program with a static HDF5 that opens a stored file by itself, or through PnetCDF, on another communicator pays as HDF5 does for the two calls on that.
