# On ordinary paths, a new file got its folder's former rights

**Showed.** A dead job had left `sheaf-incomplete`. The folder was given to another group, and new files still got the old one.

**Found by.** The outside review.

**Cause.** MPI makes a new file in `sheaf-incomplete`, and it inherits from that.

**Fix.** If the two directories would pass on different groups or default access lists, the layer makes the empty draft in the file's own folder and moves it.
It does not change the old directory, which may be another user's, or a private one that somebody has renamed.

**Test.** `paths/new_file_gets_old_rights`, which now also creates a file exclusively.

**Cost.** Two directories are looked at for each new file. Where they differ, MPI's hints for striping do not apply to it, and a crash in that instant can leave an empty `.sheaf-NUMBER`.
