# An edited flat checkpoint counted towards `keep` (open in part)

**Showed.** In `flat`, a checkpoint whose file had been edited without a change of length counted towards `SHEAF_KEEP`, so the last whole one from before the edit expired.

**Found by.** A tester.

**Cause.** A commit looks only at lengths, and the save that was refused for the edit left no note.

**Fix.** Whoever compares the flat file with its own checkpoint and finds a difference leaves a [note of rot](rotten-checkpoint-counts-towards-keep.md). So does an import of the file, if its mark shows a change.

**Test.** `folder/edited_flat_file_counts_towards_keep`, `folder/imported_edit_counts_towards_keep`.

**Cost.** No more data is read. After `touch` and an import, one checkpoint more is kept for a while.

**Still open.** A file that is moved away before that: `folder/edited_flat_file_that_is_moved_away_counts_towards_keep`. Not tried. The mark cannot tell an edit from `touch`,
after which the checkpoint must count, so a full save would have to read the image.
