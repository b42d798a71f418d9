# On ordinary paths, an earlier descriptor tore the previous file, or missed the new one

**Showed.** Like ABINIT, a program had the file open, opened it with MPI-IO, wrote a header through the descriptor, and died. The previous file had that header.
Or PnetCDF created the file on only some ranks, and the descriptor went on reading the old one.

**Found by.** The outside review.

**Cause.** The draft was the file's own inode, and the copy took the name only before MPI's first change. In the second case the layer assumed that nobody had a descriptor.

**Fix.** If any rank has a descriptor that can write, the copy is made at the open. An open by only some ranks cannot ask the others, and now always assumes one.
The last close gives the inode its name back even if MPI has changed nothing. That counts as a commit only if the descriptor has written.
What a program cuts or writes before `MPI_File_open` is still gone at once.

**Test.** `paths/descriptor_tears_the_previous_file`, `paths/descriptor_misses_what_pnetcdf_wrote`, and `a_descriptor_changes_only_the_draft_and_keeps_its_file_although_mpi_changes_nothing`.

**Cost.** Such an open for writing copies the whole of a file that exists, also if nothing is then written, or if PnetCDF only truncates it. Not measured: it is the copy that the first write used to make.
A job that dies with such a file open now leaves a draft even if it has not written.

**Attacked.** A job that wrote nothing gave the inode its name back, and so failed the save of a job that had begun on the copy. It now leaves that job a note
that the two are alike (`paths/idle_job_fails_a_save`). The copy at the open has [two more effects](paths-copy-at-the-open.md), which are partly open.
