# On ordinary paths, the first job to close lost to one that never did

**Showed.** Job A had written a file. Job B opened it on one rank, wrote, and was killed. A's close gave `MPI_ERR_FILE_IN_USE`.

**Found by.** The outside review.

**Cause.** B's draft was the file's own inode, so B had put a copy at the name. A took that for another version.

**Fix.** B first leaves a note with the two inodes. A accepts a file that has its base's size and time, if such notes lead from that file to its base.
A still loses if its own draft is the inode that B has begun to change. Both cannot have it.

**Test.** `paths/first_to_close_loses_to_a_dead_job`, and `the_first_to_close_wins_over_jobs_that_have_only_put_copies_in_place`.

**Cost.** One more small change to a directory in a close, and one in a copy. Not measured.
