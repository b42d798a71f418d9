# A handle that was never closed kept one rank from creating the file again

**Showed.** All ranks left a handle open that had written nothing. The file was deleted, and rank 0's open to create it failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** The outside review.

**Cause.** One rank's open was refused whenever the open that it would share could no longer commit. It might be PnetCDF's second handle, which alone would commit a part of a file.

**Fix.** It becomes an open of its own if it may create the file, and the old open has changed nothing. PnetCDF's second handle is never both.

**Test.** `stored/leaked_handle_fails_later_opens_by_one_rank`, in `testing/regressions`.

**Cost.** None. Other opens by one rank are still refused, with the old open's error.
