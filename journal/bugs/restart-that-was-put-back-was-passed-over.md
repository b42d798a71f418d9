# A restart that was put back was passed over

**Showed.** After `mv previous rst` the model read the newer, bad save, and its open replaced the user's file.

**Found by.** A tester, which was a language model.

**Cause.** An open brought the flat file forward from any older image, and not only from the one that the newest had been about to replace.

**Fix.** `Folder::check_path` refuses every other older image, and offers `sheaf rm --after`. See [the design](../the-name-is-the-truth.md).

**Test.** `stored/previous_restart_that_is_put_back_is_passed_over`.

**Cost.** A few more looks in each open of a flat file by its path.
