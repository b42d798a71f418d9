# Under `SHEAF_PATHS`, a close parts an HDF5 file from its subfiles

**Showed.** A model with HDF5 1.14.6's subfiling driver saved over its restart file. `H5Fclose` succeeded, and the job said "1 file committed". After that `H5Fopen` failed, with Sheaf and without it.
The previous save had been overwritten. Creating a file that does not exist fails.

**Found by.** A tester of the connectors.

**Cause.** The driver opens only a stub through MPI-IO. It then calls `stat` on the stub's path, and writes the data by POSIX calls to files named `FILE.subfile_<inode>_...`.
`open_path` in `bindings/mpiio/shim/paths.c` gives MPI a draft, so `stat` finds the old inode, or nothing. The close renames the draft into place, and no subfile has its number.
The new values are still in the subfiles of the old number.

**Fix.** An open with the driver's function on the stack is refused, unless it only reads an ordinary path (`shim/refusals.c`).
To keep the inode and a copy of the stub would only promise what the subfiles lack. A stripped program with a static HDF5 is not recognised.
`stored/stub_of_subfiles_gets_another_inode` tests this without the driver.

**Test.** `stored/hdf5_with_subfiles_cannot_restart_after_a_close`, which needs `SUBFILING_HDF5`. Neither Debian's HDF5 1.10 nor conda-forge's 1.14.6 has the driver.

**Cost.** One walk of the stack on rank 0, for each open of a file of Sheaf's.
