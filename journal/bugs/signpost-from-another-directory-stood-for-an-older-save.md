# A signpost from another directory stood for an older save

**Showed.** In `segments`, `mv RESTART/rst INPUT/rst` succeeded, and the restart read INPUT's old checkpoint.

**Found by.** A tester, which was a language model.

**Cause.** All the signposts of one name had the same text.

**Fix.** A signpost names its checkpoint, and is rewritten around each commit. See [the design](../the-name-is-the-truth.md).

**Test.** `stored/signpost_from_another_directory_stands_for_an_older_save`.

**Cost.** Four small syncs for each close of a file that has a signpost.
