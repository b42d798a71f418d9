# Crowded attributes beside an access list leave a save to MPI

**Shows.** Under `SHEAF_PATHS` on ext4, a file with an access control list and about 4 KiB of attributes can be left to MPI, with a notice.

**Found by.** A tester.

**Cause.** The list is copied last, when small attributes have taken its place in the inode.

**Open.** A fix is written (716ba870), but there was no time to attack it and run CI, so it is [not applied](../unapplied-fixes.md).

**Test.** `paths/attributes_beside_an_access_list_leave_a_save_to_mpi`, expected to fail.
