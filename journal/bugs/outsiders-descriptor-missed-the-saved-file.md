# An outsider's descriptor missed the saved file

**Showed.** Rank 0 held a descriptor while rank 1 saved the file through MPI. Without leases, as on Lustre, rank 0 read old bytes, and its header missed the file.

**Found by.** A tester, which was a language model.

**Cause.** Only the kernel of a local disk could tell the saving rank of that descriptor.

**Fix.** Elsewhere a rank that opens a protected file for writing without MPI leaves a reader's note until it closes the file. The save then keeps the inode.
A lock would have needed no clearing up, but on Lustre and NFS it would collide with HDF5's own `flock`.

**Test.** `paths/outsiders_descriptor_misses_the_saved_file`.

**Cost.** On a network file system, a few changes to directories for each such open. To spare the ranks' logs, a descriptor that appends is not noted, and nor is one of an empty file, except on rank 0. One that only reads is not noted either.
