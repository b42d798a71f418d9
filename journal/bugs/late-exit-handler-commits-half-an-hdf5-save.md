# A late exit handler commits half an HDF5 save

**Shows.** An exit with an error commits half an HDF5 save if a handler that calls `H5close` was registered after the open. Register it before.

**Found by.** A tester.

**Cause.** That handler runs before the layer's own has seen the status.

**Open.** A fix is written (3cc953e4), but there was no time to attack it and run CI, so it is [not applied](../unapplied-fixes.md).

**Test.** `stored/late_exit_handler_commits_half_an_hdf5_save`, expected to fail.
