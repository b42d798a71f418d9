# On ordinary paths, a handle that was never closed deleted a later save

**Showed.** A job left a writer with `MPI_MODE_DELETE_ON_CLOSE` open, and saved the file through another handle. `MPI_Finalize` deleted it. MPI alone keeps it.

**Found by.** A tester, by reading.

**Cause.** `MPI_Finalize` ended such a handle as its close would have. Only readers were spared.

**Fix.** It deletes nothing.

**Test.** `paths/unclosed_handle_deletes_a_later_save`.

**Cost.** A scratch file that is never closed now stays, as under MPI alone, or as a draft if it was not synced.
