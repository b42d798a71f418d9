# The import held a whole compressed variable in memory

**Showed.** A variable of 1,280 MB took 1,475 MB.

**Found by.** A tester, which was a language model.

**Cause.** With a preemption of 1, HDF5 never evicts a chunk that is partly read.

**Fix.** Each band of chunks is unpacked once, and into a temporary file if it has over 16 MiB ([why](../netcdf-through-hdf5.md)). It now takes 264 MB.

**Test.** `interfaces/import_keeps_a_whole_compressed_variable_in_memory`.

**Cost.** `TMPDIR` needs room for the bands that are in use, which may be a rank's whole share.
