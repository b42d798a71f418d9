# A write that MPICH dropped after a failed read was committed

**Showed.** One read of the draft gave `EIO` under `MPI_File_iwrite_all` with a view that has gaps. The write, the wait and the close all succeeded, and the file lacked the write.

**Found by.** A review of the fix, and a tester of the MPI-IO clients.

**Cause.** ROMIO reads the gaps before it writes, and gives up if that fails. MPICH drops the error of that call. Sheaf watched only writes, resizes and syncs.

**Fix.** `pread` is watched too. One that fails on a draft spoils it, unless the thread is in one of the program's own MPI reads.

**Test.** `testing/regressions/paths/write_after_a_failed_read_is_committed`.

**Cost.** Every `pread` of the process passes through a comparison. A failed `pread` of the program's own descriptor, or in the wait for a nonblocking read, now fails the close too.
An MPI that calls `read` or `pread64` for the gaps is not watched. None of the three here does.
