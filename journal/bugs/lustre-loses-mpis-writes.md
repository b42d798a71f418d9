# On Lustre, a close replaced a good file after an eviction had lost its writes

**Showed.** With a library that imitates an eviction, one of MPI's writes to a draft was lost, and every sync succeeded. The close committed a file with a hole.

**Found by.** A reading of the guide's limits.

**Cause.** Only the layer's own copy was [read back](../lustre.md).

**Fix.** On Lustre each write and resize of a draft is synced and compared before its call returns (`shim/read_back.c`). One that is missing is made again, up to 32 times, and then fails the close.

| option | why it lost |
| --- | --- |
| keep checksums, and read all back at the close | other ranks rightly write over those bytes, as with fill values or data sieving. To excuse each overlap would miss losses, and separate opens cannot tell each other of theirs |
| ask Lustre whether it was evicted | that is in files which differ between versions, and could not be tried |

**Test.** `paths/lustre_loses_mpis_write_and_the_close_commits`. It has not run on real Lustre.

**Cost.** On Lustre, one sync and one read for each of MPI's writes. Not measured, but a save in many small independent writes will be far slower.
Each open for writing keeps a second descriptor, and a file that its writer may not read fails its close.
