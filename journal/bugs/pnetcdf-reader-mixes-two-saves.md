# A PnetCDF reader in independent mode mixes two saves

**Showed.** A job opened a file with `ncmpi_open` and `NC_NOWRITE`, and another job then saved it. After `ncmpi_begin_indep_data` the reader got the new save's
bytes through the old save's header, with no error. So it was on servers, in both formats of a folder, and on an ordinary path. That breaks promises 8, 48 and 58.
PnetCDF 1.15 does it too, although without the layer it keeps to the old file.

**Found by.** A tester of the clients.

**Cause.** PnetCDF opens each rank's second handle by name, when it first enters independent mode. `find_main_handle` in `shim/handles.c` knows that handle for what it is.
But `OpenFile::open` in `crates/file/src/file.rs` shares the first handle's open only for writing, and `open_file_itself` in `crates/paths/src/opening.rs` never compares the two handles.

**Fix.** A reader's second handle shares the first one's open of a stored file. On a path whose name now leads elsewhere, it opens the first one's descriptor in `/proc`.

**Test.** `stored/pnetcdf_reader_in_independent_mode_mixes_two_saves`.
