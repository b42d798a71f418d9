# On ordinary paths, an open that has written nothing already has a copy in the file's place

**Showed.** A file that was removed with `unlink` just after an open by some ranks came back at the close.
And one rank opened a file with two hard links for writing, and wrote nothing. Another job opened it meanwhile, and saved: its close failed, or the other link kept the old bytes.

**Found by.** A review of the fix, and a tester of the MPI-IO clients.

**Cause.** [The copy is now made at the open](paths-descriptor-tore-the-previous-file.md). The first write used to find that the file had gone. The second job takes the copy for the file.

**Fix.** On a local disk the kernel is asked, by a lease, whether any process can write the file. If none can, the copy waits for the first change again.

**Test.** `paths/idle_job_parts_links` and `paths/job_that_only_reads_fails_a_writers_close`.

**Cost.** A process that opens the file during the lease's few microseconds sends the rank a `SIGURG`, which is ignored by default.

**The file that came back** still did if it was on a shared file system, was another user's, or was open for writing already. The copy now keeps a second name until the first change.
If that is its only one by then, the draft is discarded, and a new open begins another (`paths/unlinked_file_comes_back`). An earlier try let that open share the discarded draft
(`paths/file_made_after_an_unlink_is_lost`). It costs each rank up to three calls before its first change: on CephFS the test of several handles took 279 s in place of 235. A job that dies before then leaves the link until the next commit.
In a collective change only the first rank makes those calls now. The ranks used to race to remove that name, so the number of its calls varied, and `UpdatesOfAFileThatIsOpen`, which counts them, failed now and then.

**Still open** in those cases is the second job (`paths/idle_job_with_two_handles_parts_links`). It cannot take the inode back, since the first is alive and may write through a descriptor at any time.

The early copy stays, since without it such a descriptor tears the previous file, which is worse. Nothing else shows the descriptors of ranks that are outside the open.
