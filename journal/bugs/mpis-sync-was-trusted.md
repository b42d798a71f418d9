# Ordinary paths trusted MPI's own sync

**Showed.** Under OMPIO a failed `MPI_File_sync` or `MPI_File_set_size` was forgotten, and the close put zeros in place of the good file. Under MPICH, nonblocking
writes and resizes were never synced. Under OMPIO a close hung or failed, with no fault, while any other file had a request.

**Found by.** The outside review.

**Cause.** The close called `MPI_File_sync`, and failures were read from MPI's error class. MPICH's sync skips a rank that has made no blocking write.
OMPIO's has a class of its own for a failure, and is refused while the process has any request.

**Fix.** Each rank syncs a descriptor of its own, before and after MPI's close and after the program's sync. `fsync`, `fdatasync` and `ftruncate` are watched
as writes are, and one that fails on a draft spoils it. A sync that MPI refuses no longer counts as one.

**Test.** In `testing/regressions/paths`: `failed_sync_is_committed`, `failed_resize_is_committed`, `nonblocking_writes_are_never_synced` and
`close_hangs_while_another_file_has_a_request`.

**Cost.** One more open for each rank, and one more `fsync`, of a clean file, for each sync and close. Not measured. A process keeps up to 32 more descriptors.
Its further files open one at each sync, which misses only an error that a process outside the job has already been told of.
