# On ordinary paths, ranks that gave two hard links of one file hung

**Showed.** Two ranks opened one file together, as `rst` and as `twin`. OMPIO hung. Alone it works.

**Found by.** The outside review.

**Cause.** Each rank makes the draft's path from its own, so one found no draft. OMPIO hangs if its open fails on only some ranks.

**Fix.** Every rank looks for the draft before MPI opens it. If one does not find it, the file is left to MPI with the notice, as it already was under ROMIO.
If other handles of the job have the draft open, the open fails on all ranks instead, and says why.

**Test.** `paths/ranks_with_two_names_of_a_file_hang`.

**Cost.** One `stat` on each rank, and one reduction, in an open for writing. Not measured.
