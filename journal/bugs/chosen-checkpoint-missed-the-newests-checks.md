# What Sheaf chose by its number missed the checks of the newest

**Showed.** `resume` past damage, and `sheaf mount`, gave a mix of two saves through MPI-IO. `resume` past damage also ignored a later checkpoint that was misplaced.

**Found by.** A tester, which was a language model.

**Cause.** Those checks were made only if the open named no number. But `resume` and the mount choose a checkpoint themselves, and then ask for it by its number.

**Fix.** `Context::judge` decides for the checkpoint that was opened, whether a job loads it, the mount serves it, or a command reads it. What `resume` has picked is also checked for misplaced later ones.

**Test.** `stored/resume_past_damage_loads_a_provisional_mix`, `stored/mount_serves_a_provisional_mix`, and `a_misplaced_later_checkpoint_is_refused_past_damage_too` in `e2e/resuming.rs`.

**Cost.** A job can no longer load a checkpoint that is in doubt by naming its number.
