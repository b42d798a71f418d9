# `ls` left out checkpoints in silence

**Showed.** After one passing `EACCES`, `ls` succeeded without a kept checkpoint, or without all the files below a directory. Of the latter it said nothing.

**Cause.** One denial was taken for a closed directory. Those that are not `FILE.sheaf` were skipped without a word, for the sake of `lost+found`.

**Fix.** A directory counts as closed only if a second look is denied too. `ls` warns of each but `lost+found`.

**Test.** `folder/ls_leaves_out_a_file_in_silence` denies each call in turn.

**Cost.** A second look at what is closed, and a warning for it. Not measured.

**Found by.** The recorded check, with more kinds of error.
