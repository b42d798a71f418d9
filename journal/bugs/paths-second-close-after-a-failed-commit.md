# A close succeeded after another had failed to commit, and left no file

**Showed.** Two handles wrote a new file. In the first close the folder's sync failed, and the rename that took the name back reported an error although it was made.
The second close succeeded, and there was neither a file nor a draft.

**Found by.** A tester of the closes that fail around their rename.

**Cause.** A commit that could not be sure of its way back counted the draft as in place. A close in place needs no name, and syncs no directory.

**Fix.** A draft that lacks the name stays apart. After any failure, a close in place succeeds only if its inode has the name, and that is synced.

**Test.** `paths/second_close_succeeds_after_a_failed_commit`.

**Cost.** One more look and sync, only after a failure.
