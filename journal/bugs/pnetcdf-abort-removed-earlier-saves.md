# `ncmpi_abort` of a new file removed every earlier save

**Showed.** After `ncmpi_create` and `ncmpi_abort`, a stored file had no checkpoints, and under `SHEAF_PATHS` the previous file was gone.
An `ncmpi_close` that refused the definitions, as with `NC_EVARSIZE`, committed an empty file.

**Found by.** A tester of the clients.

**Cause.** PnetCDF closes the file, which committed it empty, and then calls `MPI_File_delete`.

**Fix.** If PnetCDF has created a file and no rank has tried to write to it, it has no header, and its close drops the draft and succeeds.
The deletion that follows, before PnetCDF frees the file's hints, is skipped. That needs no call of PnetCDF's to be taken over, so it holds for a static one too.

**Test.** `stored/pnetcdf_abort_removes_every_checkpoint`.

**Cost.** One `MPI_Allreduce` in the close of a file that PnetCDF has created. A program that counts on `ncmpi_abort` to remove the previous file must delete it.
The job's other handles on the dropped draft cannot commit it.

**Still open.** An abort leaves readers, descriptors and hard links as [a failed close](paths-failed-close-strands-a-reader.md#what-remains) does.

## Beside another writer

**Cause.** Under `SHEAF_PATHS`, a job that has committed while another of its handles stays open for writing writes in place from then on. A further `ncmpi_create`
emptied the file itself, and an abort had nothing to go back to.

**Fix.** The leader of such an open first copies the file to one without a name, which it drops at its first write. An abort puts the bytes back, unless another handle has written meanwhile (`crates/paths/src/undo.rs`).
A new inode would part the other handle from the file, and to put off the emptying would let that remove the other handle's writes.

**Test.** `stored/pnetcdf_abort_beside_a_writer_empties_the_file`, and a unit test with hard links.

**Cost.** One rank copies the whole file at each such `ncmpi_create`, which fails if a fault stops that. The file is still written in place, with the notice.
So a crash before the abort has ended loses it, and so does an abort where there is no room for it twice, as for any file that is left to MPI.

## A static PnetCDF behind a profiler

**Cause.** A static PnetCDF is known by its call of `MPI_Info_set`, and as the caller of `access`. A profiler that was loaded first hid either, and an abort again took the earlier saves.

**Fix.** The layer takes over `PMPI_Info_set` and `PMPI_Info_free` too. If a caller is a library that was loaded before the layer, it looks further up the stack.
A tester found that this broke PnetCDF's second handle behind a profiler that reads and frees a file's hints. The layer now keeps the last two sets of hints that are given during PnetCDF's open and not freed, since a profiler may ask before or after it.

**Test.** `stored/static_pnetcdf_behind_a_profiler_aborts_earlier_saves`, `stored/static_pnetcdf_behind_a_posix_profiler_empties_the_file`,
`stored/static_pnetcdf_behind_a_hints_profiler_commits_half_a_save`, `stored/static_pnetcdf_behind_a_read_profiler_commits_half_an_update`.

**Cost.** MPI's own calls for hints, and Fortran's, pass through the layer too.
