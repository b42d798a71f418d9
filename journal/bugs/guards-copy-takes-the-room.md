# The copy of a file that is left to MPI takes the room of its save

**Showed.** On a disk of 10 MiB that Sheaf took for NFS, one rank replaced 4 MiB by 7. The write failed, and the file was torn. It succeeded before such files had a copy.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `Guard::copy_if_possible` in `crates/paths/src/guard.rs` copies whenever the copy itself fits, and nothing gives that room back.

**Fix.** The guard was taken out. [Its successor](crash-in-place-goes-untold.md) gives the copy up to a write that lacks room.

**Test.** `paths/copy_takes_the_room_of_a_file_that_is_left_to_mpi`.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
