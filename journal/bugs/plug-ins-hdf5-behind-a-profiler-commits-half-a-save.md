# A plug-in's HDF5 behind a profiler commits half a save

**Shows.** An exit with an error commits half an HDF5 save if a plug-in has loaded HDF5, and a profiler is loaded before the MPI-IO layer.

**Found by.** A tester.

**Cause.** The layer looked for a plug-in's HDF5 only as the direct caller.

**Fix.** It searches the stack, as it does at an open (`shim/exits.c`).

**Test.** `stored/hdf5_of_a_plug_in_behind_a_profiler_commits_half_a_save`.

**Cost.** One search of the stack in a close during an exit with an error.
