# A save after an unlink kept the old file's tail

**Showed.** A model removed or renamed its restart, and created a shorter one. The restart read the new bytes and then the end of the old ones.

**Found by.** A tester, which was a language model.

**Cause.** The open put the old file back, and inherited from it.

**Fix.** A creation that finds the path empty begins empty, if Sheaf has had the file there. See [the design](../the-name-is-the-truth.md).

**Test.** `stored/save_after_an_unlink_or_rotation_keeps_the_old_tail`, and `stored/every_history_of_names_gives_the_file_or_a_refusal`.

**Cost.** A creation that may also be a restart is refused if its own process has not seen the file go.
