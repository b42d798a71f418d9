# An unreadable save pushes out the only checkpoint

**Showed.** With `SHEAF_KEEP=1`, every read of a save's new files gave `EIO`. The save succeeded after 10 s. The next one found the folder full, and deleted the last readable checkpoint before it had committed anything.

**Promise.** Rows 1 and 41.

**Found by.** A tester of the core.

**Cause.** `read_back` in `backend/folder/read_back.rs` times out before its retries do, and takes that for a stuck read. Only the save's memory says that the checkpoint is unread, so `overdue` in `store/src/folder/overdue.rs` counts it as whole.

**Fix.** A read-back counts as stuck only if no try has failed during its time limit. So an error that lasts fails the save. A read-back that really is stuck had [a bug of its own](unread-save-pushes-out-the-only-checkpoint.md).

**Test.** `folder/unreadable_save_pushes_out_the_only_checkpoint`.
