# An edited flat checkpoint counts towards `keep`

**Shows.** In `flat`, a checkpoint whose file you have edited without changing its length counts towards `SHEAF_KEEP`, so the last whole one from before the edit expires.

**Found by.** A tester.

**Cause.** A commit looks only at lengths, and not at the image's mark.

**Open.** No fix has been tried, for lack of time.

**Test.** `folder/edited_flat_file_counts_towards_keep`, expected to fail.
