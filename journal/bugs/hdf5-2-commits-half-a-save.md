# With HDF5 2, the end of a program commits half a save

**Showed.** A C program on HDF5 2.2.0 wrote one of its two fields, and then called `MPI_Finalize` and `exit(2)`, or only `exit(0)`. It had neither flushed nor closed the file.
HDF5's own close was committed, and the restart read `2 0` with success, where the last whole save was `1 1`. So it is on servers, in both formats of a folder, and under `SHEAF_PATHS`.

**Found by.** A tester of the connectors.

**Cause.** HDF5 2's public macro `H5OPEN` reads `H5_libterm_g`. So the linker gives a program that is compiled without `-fPIC` its own copy of that variable, which the library then uses too.
`find_shutdown_flag` in `bindings/mpiio/shim/hdf5_closes.c` looks the name up in HDF5's library, and gets the unused original. That is always false, so `judge_hdf5_close` takes the close for the program's own.
A program that calls only netCDF has no such copy, and is right.

**Fix.** The program's copy is read, if it has one. To look for `H5_term_library` on the stack was tried, and missed Debian's `H5close`.
To ask for a positive sign of the program's own close lost: the last of a dozen calls, such as `H5Dclose` or `H5Idec_ref`, may close a file.

**Test.** `stored/hdf5_2_commits_half_a_save_at_the_programs_end`, which needs `HDF5_2`.

**Cost.** One more `dlsym` for each open.
