# After a resume past damage, a partial save could mix two states

**Showed.** A job resumed from 20 past a damaged 30, and the operator went back to 10. The job's first partial save was refused, but its second inherited from 10.

**Found by.** A tester, which was a language model.

**Cause.** Passing over made the job forget the checkpoint that it had just read, and the only other guard was dropped at the first conflict.

**Fix.** The job notes that checkpoint, and the highest that it has passed over. Only that one, or one above all of them, is a base for a partial save.

**Test.** `folder/partial_save_after_a_resume_past_damage_mixes_two_states`, and a unit test in `known_files.rs`.

**Cost.** None.
