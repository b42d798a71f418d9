# A later copy of another size is passed over

**Showed.** A copy of checkpoint 70 lay beside `ocean.sheaf`, which had 60. If the file had grown or shrunk in between, the restart got 60 without a word.

**Promise.** Rows 37 and 86.

**Found by.** The author of [the search for misplaced checkpoints](checkpoint-copied-straight-into-the-folder.md).

**Cause.** `misplaced.rs` took a copy of another size for a backup of another file.

**Fix.** The size no longer counts. A later copy gives `SHEAF_INVALID`, unless a file in that directory has that checkpoint or has let its number expire.
In that last case the copy may still be this file's, since a description does not name its file.

**Test.** `folder/later_copy_of_another_size_is_passed_over`.
`folder/later_copy_whose_number_a_neighbour_let_expire_is_passed_over` shows why only a neighbour that still keeps that very checkpoint excuses a copy.

**Cost.** A backup from another folder that has a higher number stops the restart until it is moved or renamed.
