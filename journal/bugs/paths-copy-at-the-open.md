# Open: on ordinary paths, an open that has written nothing already has a copy in the file's place

**Showed.** One rank opened a file with two hard links for writing, and wrote nothing. Another job opened it meanwhile, and saved: its close failed, or the other link kept the old bytes.
And a file that was removed with `unlink` just after such an open came back at the close.

**Found by.** A review of the fix.

**Cause.** [The copy is now made at the open](paths-descriptor-tore-the-previous-file.md). The second job takes it for the file, and a commit does not ask why the file has gone.

**Fix.** None yet. The early copy stays, since without it a descriptor tears the previous file, which is worse. It could be put off if the ranks outside the open could be asked for their descriptors.

**Test.** `paths/idle_job_parts_links` and `paths/unlinked_file_comes_back`, which are expected to fail.

**Cost.** None.
