# An export missed a `chmod` just before its rename

**Showed.** A file that had been made private was readable again.

**Found by.** A tester, which was a language model.

**Cause.** The export looked at the old file's rights only before the rename.

**Fix.** It holds the old file across the rename, and catches up with a change afterwards, by the code that flat saves use.

**Test.** `folder/export_misses_a_chmod_just_before_its_rename`.

**Cost.** The new file has the old rights for the moment between the two.
