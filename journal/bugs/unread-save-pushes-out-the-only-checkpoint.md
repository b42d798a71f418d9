# A save that was never read back pushes out the only checkpoint

**Showed.** With `SHEAF_KEEP=1`, a save's read-back was stuck, so the older checkpoint stayed. The next save found the folder full, deleted that one, and was killed before its commit. No readable checkpoint was left.

**Promise.** Rows 1 and 41.

**Found by.** A reading of the code.

**Cause.** Only the save's memory said that its checkpoint was unread. `is_in_order` in `store/src/folder/overdue.rs` went by the lengths of its files, and took it for whole.

**Fix.** If a file keeps one checkpoint, an overdue one expires only once all of the newest has been read from beneath the page cache. If that fails or is stuck, both stay, and the save gets `SHEAF_NO_SPACE`. It costs one reading of that checkpoint by one process, and nothing new is stored.

**Test.** `folder/unread_save_pushes_out_the_only_checkpoint`.
