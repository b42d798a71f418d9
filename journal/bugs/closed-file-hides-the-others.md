# One file that was closed to a user hid all the others

**Showed.** One `FILE.sheaf` had mode 0700. A colleague's `sheaf ls` failed, and so did a restart from another file by one rank that could not write the folder.

**Found by.** The outside review.

**Cause.** The list of files failed at the first that could not be read.

**Fix.** Such a file is left out, with a warning that names it.

**Test.** `interfaces/closed_file_hides_all_others`.

**Cost.** None.
