# Going back to a checkpoint in segments left a removed one in `DIR/FILE`

**Showed.** A checkpoint in `segments` had been copied into a flat file's directory. After going back to it, `DIR/FILE` showed a removed checkpoint for good.

**Found by.** A tester.

**Cause.** The command went by the format of that checkpoint, and not by the file's.

**Fix.** It refuses while `DIR/FILE` is one of Sheaf's images, and says to move that away.

**Test.** `folder/going_back_to_a_copied_in_checkpoint_leaves_the_flat_file`.

**Cost.** That refusal.
