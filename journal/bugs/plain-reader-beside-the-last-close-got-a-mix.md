# A plain reader beside the last close got a mix

**Showed.** A rank opened a half-rewritten file, the save ended, and the guard then found the name whole.

**Found by.** A tester, which was a language model.

**Cause.** The guard judged the name, and not what had been opened.

**Fix.** A verdict counts only if the opened inode still has the name afterwards. Otherwise the name is opened and judged again.

**Test.** `paths/plain_reader_beside_the_last_close_gets_a_mix`.

**Cost.** Two `stat` calls for a file that Sheaf has a part in.
