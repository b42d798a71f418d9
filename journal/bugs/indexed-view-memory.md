# An indexed view took more memory than is promised

**Showed.** Four ranks each set a view of 3 million blocks. That took 1,117 MB under Open MPI and 710 MB under MPICH, against a limit of 528.

**Found by.** The outside review.

**Cause.** A layout kept 48 bytes for each block, and the layer duplicated MPI's own list of them for `MPI_File_get_view`.

**Fix.** A block that is one run takes 16 bytes. The layer holds the datatype through a type of no copies of it, and duplicates it only when it is asked for.

**Test.** `stored/indexed_view_exceeds_the_memory_limit`. The views now take 225 MB and 390 MB.

**Cost.** `MPI_File_get_view` copies the datatype twice. Not measured.
