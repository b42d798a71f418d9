# An HDF5 job that exited with an error committed half a save

**Showed.** Half way through a save all ranks called `exit(2)`. The half-written file was committed, and on an ordinary path the previous one was gone.

**Found by.** A tester of the clients.

**Cause.** HDF5 closes its open files in an exit handler, and the layer took that for the program's own close.

**Fix.** At each open for writing the layer registers an exit handler, which thus runs before HDF5's. After a status other than 0, a close that HDF5 makes while it shuts down (`H5_libterm_g`) commits nothing, and the layer says so.
HDF5 is told that it has succeeded, since 1.10 crashes otherwise. The program never gets that result.
At first HDF5 was known by its library's name, which missed one behind a profiler, and a static one, which `h5pcc` links by default.
The flag is now looked up at such a close: in the caller if that is HDF5's library, among all libraries, and in the program's own symbol table.

**Test.** `stored/hdf5_job_that_exits_with_an_error_commits_half_a_save` and `stored/static_hdf5_commits_half_a_save_at_an_exit`.

**Cost.** Such an exit now counts as a crash, also for a file that was complete and left open. An `H5Fclose` in the program's own exit handler still commits, but an `H5close` there does not.
If only some ranks exit with an error, the close fails on the others, and HDF5 1.10 crashes there. Each open for writing keeps 32 bytes until the process ends.

## What remains

[A later rule](../hdf5-endings.md) has ended both of these.

**The program calls `MPI_Finalize` first, as mpi4py does after an uncaught exception, or exits with status 0** (`stored/hdf5_job_that_finalizes_after_an_error_commits_half_a_save`).
Up to the close, it makes the same calls as a program that has finished its save and leaves the file to HDF5, which must be committed. Refusing both would drop whole saves of jobs that succeed.
The status comes too late for the first case: the commit needs MPI, and a job that is killed after `MPI_Finalize` must have its file. In the second there is no sign of the error at all.

**HDF5 is static and the program is stripped** (`stored/stripped_static_hdf5_commits_half_a_save_at_an_exit`). The flag cannot be found, so HDF5's exit handler looks like one of the program's own.
Refusing every close after an error would drop the emergency saves that such handlers make, which are promised. The same holds for an HDF5 whose library does not export the flag,
for a static one in a plug-in, and for a static one in a program that is started through `ld.so`.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
