# Serial programs of one batch script ended each other

**Showed.** Of 24 programs with `SHEAF_SIZE=1` that a Slurm script started eight at a time, over 20 failed to join.

**Found by.** The outside review.

**Cause.** All took the launcher's name for their job, and so met at one leader.

**Fix.** A job of one rank adds a random number to the launcher's name. `SHEAF_JOB` is used as it is.

**Test.** `interfaces/serial_programs_of_one_batch_script_collide`.

**Cost.** None.
