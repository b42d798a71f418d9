# A relative store moved when the program changed its directory

**Showed.** With `SHEAF_STORE=.` and `SHEAF_FILES`, a program went to `out/` and wrote `c.rst`. It was saved as `out/out/c.rst`, and the next run found nothing.

**Found by.** The outside review.

**Cause.** The routes resolved the store in `MPI_Init`, and the connection at the first open.

**Fix.** Both start from the directory at `MPI_Init`. So do `SHEAF_FROM` and `SHEAF_CLUSTER`.

**Test.** `stored/relative_store_moves_with_chdir`, in `testing/regressions`.

**Cost.** None, unless a program counted on the old meaning: its store is now where it started.
