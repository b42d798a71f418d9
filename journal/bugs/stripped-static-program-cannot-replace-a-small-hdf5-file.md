# A stripped static program cannot replace a small HDF5 file

**Showed.** A stripped program with HDF5 and netCDF's messages linked into it saved a small, whole file with `H5Fcreate`, `H5Dwrite` and `H5Fclose`. The first save worked.
Each later close failed, and the restart read the first. It worked before the fix for a stripped `nc_abort`, and it works with symbols.

**Promise.** A right program works as it does without Sheaf.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** `is_refused_by_hdf5` in `bindings/mpiio/shim/hdf5_closes.c` takes any unsynced file to which no rank has written over 1,024 bytes for `nc_abort`'s, if netCDF is anywhere in the program.
`H5Fclose` does not sync, and HDF5 deals its metadata out to the ranks.

**Fix.** Only a file whose root group has nothing in it is taken for an abort.

**Test.** `stored/stripped_static_program_cannot_replace_a_small_hdf5_file`.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
