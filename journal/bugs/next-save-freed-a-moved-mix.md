# The next save at the old name freed a mix that had been moved

**Showed.** A job died within a save of several opens, and its script ran `mv rst rst.prev`. That file was refused, until the next job's first close of `rst`. Then it was read, with fields of two saves.

**Found by.** A tester, which was a language model.

**Cause.** The doubt went on to the next job of that name, which removed the dead job's notes, and with them the trail from the moved inode. Freeing the last kept version for room did the same.

**Fix.** Before anybody but the user removes another job's doubt, each trail of that job gets a note that keeps its version in doubt by itself (`doubt::hand_over`).
A hard link to the mix would have shown when that has gone, but it would keep the room of a removed file, and make the path look as if it had a second name.

**Test.** `stored/next_save_at_the_old_name_frees_a_moved_mix`.

**Cost.** Nothing shows whether the version was moved or removed. So each crash in doubt that is followed by a script's `mv` or `rm` leaves two symbolic links in `sheaf-incomplete/`, until the user removes them.
To drop the oldest would accept a mix by a guess. The note has the version's size and time, so it refuses no new file that gets the same inode.
