# A stuck target hangs the read-back of a save

**Showed.** With `SHEAF_KEEP=1`, a target stuck after one file of a whole save had been synced on it. The save had not ended after 150 s.

**Promise.** Row 84.

**Found by.** A tester of the fixes for long saves and of the read-back.

**Cause.** `read_back` in `backend/folder/read_back.rs` waits for each read without a limit, and cannot have a file written again.

**Fix.** The reading has a limit, which grows with its bytes and with the time of the writing. After that the save commits, and lets nothing expire.
The older checkpoint then goes as any overdue one does, although the newer may never have been read.

**Test.** `folder/stuck_target_hangs_the_read_back_of_a_save`.
