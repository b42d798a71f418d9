# One file that could not be synced kept a server down

**Showed.** A sealed object gave `EIO` to its sync, and the server did not start.

**Found by.** A tester, which was a language model.

**Cause.** The new sync of a found folder stopped at any error.

**Fix.** The server then syncs the file system, as it does for a file that it cannot open.

**Test.** `servers/one_file_that_cannot_be_synced_keeps_a_server_down`.

**Cost.** None.
