# An `H5Fcreate` that failed replaced the last save with an empty file

**Showed.** `H5Fcreate` refused a user block that was smaller than the alignment. The newest checkpoint was then empty, and on an ordinary path the previous file was gone.

**Found by.** A tester of the clients.

**Cause.** HDF5 opens and empties the file, refuses, and closes it. That close committed.

**Fix.** The close of a file that was created drops the draft if `H5F_open`, which `H5Fcreate` calls, is on the stack, and was at its open. That is known by its exported name, or by the program's own symbol table.
A blank file alone would not do: a program with a static HDF5 may mean to save one, and so may HDF5's split driver.
Nor would `H5Fcreate` on the stack: a tester's handler for HDF5's errors closed another, complete save there, which was dropped.

**Test.** `stored/refused_hdf5_create_commits_an_empty_file`, `stored/hdf5_create_refused_after_a_write_replaces_the_last_save`,
`stored/close_in_hdf5s_error_handler_drops_a_save`, `stored/close_in_mpis_error_handler_within_hdf5_drops_a_save`.

**Cost.** A walk of the stack in each open that may create, unless it is on `MPI_COMM_WORLD`, another in HDF5's close, and one reading of the program's symbols. The job's other handles on the dropped draft cannot commit it.

## What remains

A static HDF5 has no names in a stripped program or in a plug-in that hides them, [as at an exit](hdf5-exit-committed-half-a-save.md#what-remains)
(`stored/stripped_static_hdf5_commits_a_refused_create`, expected to fail). Not tried: to drop every blank file of such a program would lose those that it means to save.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
