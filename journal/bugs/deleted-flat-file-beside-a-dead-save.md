# A deleted flat file stayed away while a dead save had the turn

**Showed.** A job died just before its commit, and `DIR/FILE` was deleted. A restart read the right checkpoint, but did not bring the file back. Nothing is lost.

**Cause.** The name changes only in the file's turn. A job that only reads never ends the turn of a save, since it cannot tell a dead job from a paused one.

**What would not do.** Ending that turn would let a reader fail a live save, against promise 23. Publishing without it would let a late link bring back a file after `sheaf rm`.
A third way was weighed and not built: to link the image, and remove the link if the checkpoint has gone meanwhile. A reader that dies between the two leaves a removed checkpoint as `DIR/FILE`, and its removal can hit
a rival's newer file. That is a wrong file in the place of a missing one.

**Fix.** A save whose turn is ended [can now go on](paused-save-conflicts-with-a-dead-rival.md), so a restart ends it too.

**Test.** `folder/deleted_flat_file_stays_away_beside_a_dead_save`, `folder/flat_save_goes_on_after_a_restart_has_taken_its_turn`.

**Found by.** A tester of the folder.
