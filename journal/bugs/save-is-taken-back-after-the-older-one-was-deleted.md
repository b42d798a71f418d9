# A whole save is taken back after the older one was deleted

**Showed.** A model wrote all of `2.h5`, ended it with `H5close`, deleted `1.h5`, and later exited with 2. A restart found neither file, and the new bytes only as unfinished.
Before saves were taken back, it found `2.h5`.

**Promise.** 47.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** Only `MPI_File_open` in `bindings/mpiio/shim/handles.c` calls `keep_doubted_saves`. A deletion also shows that the program has gone on, and relies on the save.

**Fix.** A save is taken back only if its own file has an earlier version. To count a deletion as going on was tried, but only one rank makes it.

**Cost.** Half a first save that `H5close` ends stays, with a notice.

**Test.** `stored/save_is_taken_back_after_the_older_one_was_deleted`.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
