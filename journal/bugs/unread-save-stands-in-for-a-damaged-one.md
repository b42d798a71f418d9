# A save that was never read back stands in for a damaged one

**Showed.** With `SHEAF_KEEP=1`, a save's read-back was stuck, and the next save was cut short just after its commit. The last readable checkpoint expired.

**Promise.** Rows 1 and 41.

**Found by.** A reading of the code.

**Cause.** Under a damaged checkpoint, `expiry.rs` let its predecessor push out the rest, and went by the lengths of its files. [The last fix](unread-save-pushes-out-the-only-checkpoint.md) had covered only the search for room.

**Fix.** Every expiry passes `Change::confirm`. If a file keeps one checkpoint, none expires until this process has read all of the one that stays. A save's own read-back counts for that.

**Test.** `folder/unread_save_stands_in_for_a_damaged_one`.

**Cost.** One reading of the predecessor by one process, only if the new checkpoint is damaged and two older ones are there.
