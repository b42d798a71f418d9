# A draft that lacked a write was committed

**Showed.** The close succeeded, and a short file replaced the good one: after a nonblocking write of 2.2 GB under MPICH or Open MPI's ROMIO, after `EINTR` or `EAGAIN`
under OMPIO, and when another handle was closed after a nonblocking write had failed.

**Found by.** The outside review.

**Cause.** The watch on system calls excused a write that was interrupted or cut at 2 GiB, and relied on MPI to repeat it. It could not see a write that MPI never made.
It told the job's other handles only at the next call on its own.

**Fix.** The watch now carries on a write to a draft until it is whole. So any failure is final, and the other handles are told at once. A nonblocking write of over 2 GiB
spoils the draft if it ends before its bytes have reached the file system. So does one that is still under way at the close.

**Test.** In `testing/regressions/paths`: `write_over_2_gib_is_committed_short`, `interrupted_write_is_committed`, `failed_nonblocking_write_is_committed_by_another`,
`write_that_mpi_drops_is_committed` and `close_under_a_running_write_commits`.

**Cost.** Two `fstat` for each nonblocking write. Not measured. A write that keeps giving `EAGAIN` now fails after ten seconds.

**Attacked.** Under all three MPI-IOs, seven forms of write each met a failed write, lock, read and `aio_write`, and the nonblocking ones wrote 2.2 and 4.4 GB.
One case committed a draft that lacked a write: [a failed read under MPICH's `MPI_File_iwrite_all`](write-dropped-after-a-failed-read.md). It is fixed.
Some cases hung or aborted in MPI, and left the previous file.
