# Known rot was forgotten with `.sheaf`

**Showed.** `sheaf verify` found checkpoint 2 damaged. `.sheaf` was deleted, as the guide allows, and the next save let the good checkpoint 1 expire.

**Found by.** It was [a known limit](../undoubted-checkpoints.md), and a tester showed it.

**Cause.** The note was in `.sheaf/damaged`, where a copy and a nested store lacked it too.

**Fix.** It is an empty file in the checkpoint's own directory, whose name is synced. So it is copied, replaced and removed with that. Beside the directory, it would have outlived a checkpoint that is restored from a backup.
`.sheaf/damaged` is still read, and takes the note of a user who may not write the checkpoint's directory.
That user also leaves `FILE.sheaf/sheaf-damaged-N@ATTEMPT`, which outlasts `.sheaf`. If the checkpoint is restored under that note, an older one only stays for longer.

**Test.** `folder/deleting_the_work_folder_forgets_rot`, and `folder/note_of_rot_by_a_user_who_may_not_write_goes_with_the_work_folder`.

**Cost.** An expiry looks for two more names in each checkpoint that stays. Earlier builds do not heed the new notes.

**Left.** The note of a user who may write nowhere in `FILE.sheaf` still goes with `.sheaf`.
