# On ordinary paths, an open that has written nothing already has a copy in the file's place

**Showed.** A file that was removed with `unlink` just after an open by some ranks came back at the close.
And one rank opened a file with two hard links for writing, and wrote nothing. Another job opened it meanwhile, and saved: its close failed, or the other link kept the old bytes.

**Found by.** A review of the fix, and a tester of the MPI-IO clients.

**Cause.** [The copy is now made at the open](paths-descriptor-tore-the-previous-file.md). The first write used to find that the file had gone. The second job takes the copy for the file.

**Fix.** On a local disk the kernel is asked, by a lease, whether any process can write the file. If none can, the copy waits for the first change again.
Otherwise the first change looks whether the copy has been unlinked, and then discards the draft. A file that is renamed, or is unlinked later, is still made again:
whoever removes it may mean the previous version, and the new one must not be lost for that.

**Test.** `paths/unlinked_file_comes_back`, `paths/idle_job_parts_links` and `paths/job_that_only_reads_fails_a_writers_close`.

**Cost.** A descriptor on each rank until that change, for up to 32 files. Further files come back as before. A process that opens the file during the lease's few microseconds sends the rank a `SIGURG`, which is ignored by default.

**Still open.** The second job, if the file is on a shared file system, is another user's, or is open for writing already (`paths/idle_job_with_two_handles_parts_links`). It cannot [take the inode back](paths-crash-parts-links.md), since the first is alive and may write through a descriptor at any time.
The early copy stays, since without it such a descriptor tears the previous file, which is worse. Nothing else shows the descriptors of ranks that are outside the open.
