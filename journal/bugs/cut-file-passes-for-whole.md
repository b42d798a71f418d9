# A file that was cut short passed for whole

**Showed.** A segment lost its last few hundred bytes. A partial save inherited it and succeeded, and the last good checkpoint expired.

**Found by.** The outside review.

**Cause.** The least length of a file was recorded as the sum of its blobs. But each blob starts on a page, so the file is longer than that.

**Fix.** The writer records where its last blob ends.

**Test.** `folder/save_inherits_a_file_that_is_cut_short`.

**Cost.** None. The format is the same, and descriptions that were written earlier keep their lower lengths.
