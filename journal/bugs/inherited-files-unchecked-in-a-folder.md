# In a folder, a partial save inherited files that were rotten or not synced

**Showed.** Three bytes of the newest checkpoint rotted. A partial save in `segments` succeeded, could not be read, and made the last good checkpoint expire.
And a partial save over a checkpoint that had just been copied in succeeded, and was corrupt after a power cut.

**Found by.** The outside review.

**Cause.** A save linked the files that it inherited, and looked only at their lengths.

**Fix.** Before it commits, a save or a close reads every segment that it has from its base against the checksums, and syncs its files. Damage is `SHEAF_CORRUPT`, with
the advice to go back. A sync that has failed cannot be tried again, so that file is then copied. A full save inherits nothing, and reads nothing. Nor do a draft's syncs.

**Test.** `folder/save_inherits_rot_that_nobody_has_seen`, `folder/save_inherits_damage_that_the_job_has_seen` and `folder/copied_in_checkpoint_is_inherited_unsynced`.
For a close, `stored/close_inherits_rot_that_nobody_has_seen`.

**Cost.** A partial save in `segments` now takes as long as one node needs to read what it inherits. Over 1 GiB on a loaded local disk, a save of 64 KiB went from 0.04 s to 0.42 s.
Damage in a segment that is partly overwritten refuses the save even if the damaged bytes are not needed any more. No format or message changes.
