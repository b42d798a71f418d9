# A spoilt description pushes out the only checkpoint

**Showed.** With `SHEAF_KEEP=1`, a disk spoilt the write of a description. The save succeeded, and after a remount no checkpoint could be read.

**Promise.** `docs/folder.md`: a save that its disk has spoilt fails, and the old checkpoint stays.

**Found by.** A tester of the fixes for long saves and of the read-back.

**Cause.** `read_back` runs before the description is written. The expiry reads it after the commit, but from the page cache.

**Fix.** The description too is read from beneath the page cache before the commit, and compared with what was written.

**Test.** `folder/spoilt_description_pushes_out_the_only_checkpoint`.
