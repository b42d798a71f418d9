# A path in doubt was read as whole under another name

**Showed.** After a crash between opens, `mv` or `ln` and an open through the layer gave a mix.

**Found by.** A tester, which was a language model.

**Cause.** The notes were found by the file's name alone.

**Fix.** A link that is named by the inode, and an attribute of the inode, lead to the notes. See [the design](../the-mark.md).

**Test.** `stored/renamed_provisional_path_is_read_as_whole` and `stored/doubt_follows_a_file_until_its_own_job_renames_it`.

**Cost.** Two more looks at each open, and two links for each close in doubt.
