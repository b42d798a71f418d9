# The note of rot is an empty file, and is tidied away

**Found by.** A tester of the fixes to folders.

**Showed.** With `SHEAF_KEEP=2`, `sheaf verify` finds rot in checkpoint 2. After `find DIR -empty -delete`, the save of 3 lets the whole checkpoint 1 expire, and keeps 2.
Row 38 names only empty directories, but [ordinary paths](paths-notes-were-empty-files.md) already bear this command.

**Cause.** `note_each` (crates/store/src/folder/doubt.rs) uses `write_note`, which writes no bytes.

**Fix.** The note has one byte, unless the disk has no room for that.

**Test.** `folder/removing_empty_files_lets_rot_push_out_a_good_checkpoint`.

**Cost.** One block for each damaged checkpoint.
