# In a folder, a failed write of an index was never tried again

**Showed.** A collective write of interleaved pieces failed for lack of room, although it had just freed a dead job's draft.
Which of the script's cases failed varied, and that once failed the gate, whose list expected one of them.

**Found by.** The move of a review's scenario into the regression scripts: see [one checker](../one-checker.md). The guess there was wrong.

**Cause.** A window that cannot be written goes to an object of its own, after room has been made. An index did so only on servers.
A folder gave up, since the error might have been the sync's, which must not be repeated. Only small pieces have an index that needs a write.

**Fix.** A folder's writer remembers a failed sync, and fails every later one. So both backends can close the writer and store the index apart, and `salvage` is gone.

**Test.** `stored/passing_lack_of_room_fails_the_write_of_an_index` and `stored/dead_draft_keeps_a_folder_full`.

**Cost.** None without a fault.
