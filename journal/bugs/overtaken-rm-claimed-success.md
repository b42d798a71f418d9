# An overtaken `sheaf rm` succeeded, and the file lived on

**Showed.** The command was paused in its turn. A job saved twice over part of the file. The command then exited with 0, and the file still had the bytes that it had removed.

**Found by.** A tester.

**Cause.** A directory that has gone counts as removed, also if it has expired under a save that inherits from it.

**Fix.** The command checks at its end that it still has the turn, as `--after` does. Its next try then finds the conflict.

**Test.** `folder/overtaken_rm_says_that_it_has_removed_the_file`.

**Cost.** One more look.
