# `sheaf rm` removed a save that succeeded after it began

**Showed.** A command that was slow, or had lost an answer, tried again and removed what a job had saved meanwhile. In a folder it could also say
"there is no file", and have removed that file's first checkpoint.

**Found by.** The outside review.

**Cause.** Each try removed whatever was there then. Only going back on servers compared that with what the command had first seen.

**Fix.** One rule, `File::is_removal_due`, for both commands and both backends. It is applied in the swap on servers, and in the turn in a folder.
A command removes only if the newest checkpoint is one that it saw. If what it saw has gone and the file has been saved anew, it has nothing left to do.
If a later save may have been built on what it saw, it stops with `SHEAF_CONFLICT`. A command that found no file aborts no save.

**Test.** `folder/going_back_twice_removes_a_new_save`, `folder/rm_says_no_file_and_removes_a_saved_checkpoint`, `servers/rm_removes_a_file_twice`,
and the tests of removals in `core` and `store`. In the simulator, a command in a folder may remove nothing that was committed after its first write.

**Cost.** A removal that races with a commit of the same file now fails, and says to stop the job. In a folder it may by then have removed
some of what it saw, as one that is killed may. It reads the file's descriptions three more times. No format or message changes.
