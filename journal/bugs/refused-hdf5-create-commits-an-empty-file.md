# A refused `H5Fcreate` commits an empty file

**Shows.** An `H5Fcreate` that HDF5 refuses after it has opened the file commits an empty checkpoint. Under `SHEAF_PATHS` the previous file is gone.

**Found by.** A tester.

**Cause.** HDF5 opens, truncates and closes within the call, and that close commits.

**Open.** A fix is written (b5f1d633), but there was no time to attack it and run CI, so it is [not applied](../unapplied-fixes.md).

**Test.** `stored/refused_hdf5_create_commits_an_empty_file`, expected to fail.
