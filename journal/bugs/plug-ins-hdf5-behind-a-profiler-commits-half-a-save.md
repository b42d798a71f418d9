# A plug-in's HDF5 behind a profiler commits half a save

**Shows.** An exit with an error commits half an HDF5 save if a plug-in has loaded HDF5, and a profiler is loaded before the MPI-IO layer. Load the profiler after the layer.

**Found by.** A tester.

**Cause.** The layer looks for a plug-in's HDF5 only as the direct caller.

**Open.** A search of the stack mended it in a trial. That needs 8b5d1263, which is [not applied](../unapplied-fixes.md).

**Test.** `stored/hdf5_of_a_plug_in_behind_a_profiler_commits_half_a_save`, expected to fail.
