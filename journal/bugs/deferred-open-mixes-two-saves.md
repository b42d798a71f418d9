# A reader with a deferred open mixes two saves

**Showed.** Under MPICH, two ranks opened an ordinary path together, for reading, with the hint `romio_no_indep_rw`. Another job then saved it. In an independent read
rank 0 got the old save, and rank 1 the new, with no error. That breaks promise 48: ranks that open a file together read one version.
ROMIO serves independent calls in spite of that hint, which a site may set for all programs.

**Found by.** A tester of the clients.

**Cause.** ROMIO puts off the open of a rank that is no aggregator, and makes it by name. `Witness::confirms` in `crates/paths/src/reading.rs` checks only what is open when `MPI_File_open` returns.

**Fix.** The layer turns that hint off for a reader of an ordinary path.

**Cost.** Every rank of such a reader opens the file.

**Test.** `stored/reader_with_a_deferred_open_mixes_two_saves`.
