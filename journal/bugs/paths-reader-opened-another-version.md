# On ordinary paths, a reader got old bytes, or two versions

**Showed.** With no fault, about one read in a hundred missed the rank's own closed write, when ranks opened one file separately. And the ranks of one open read two versions
if another job's close fell between their opens. Every call succeeded.

**Found by.** The outside review.

**Cause.** MPI opens a reader's file by its name. Only opens by part of a job looked whether the name had changed hands, only on rank 0, and their fourth try was not checked.

**Fix.** `reading.rs` checks every such open. On each rank the name must lead to one inode before and after, and the descriptors that MPI has just made must be of that inode.
A second try holds the job's lock, so its own writers cannot overtake it again. If other jobs do so 64 times in a row, the open fails with `MPI_ERR_FILE_IN_USE`.

**Test.** `paths/reader_is_left_with_a_stale_copy`, `paths/ranks_that_open_a_path_together_read_two_versions`, and `a_reader_never_keeps_a_copy_that_had_the_name_only_during_its_open`.

**Cost.** Each rank of a reader's open makes two more `stat` calls, lists its descriptors twice, and takes part in two more reductions. Not measured.

**Attacked.** The check itself had a bug: it looked by the absolute path. If the user could not search a folder above the working one, it never found the file,
and every open for reading failed with `MPI_ERR_FILE_IN_USE`. It now looks by the program's own path, as does the deletion at a reader's close (`paths/reader_fails_below_a_closed_folder`).
Some 180 random programs, with readers, writers, links, descriptors and deletions under three MPI-IOs, gave the same results as under MPI alone.
