# A storage target that was away cost a whole checkpoint

**Showed.** The newest checkpoint gave `EIO` during a restart. `resume` went back, the next save set that checkpoint aside although it was whole again, and a lack of room deleted it.

**Found by.** A tester, which was a language model.

**Cause.** [An earlier fix](io-error-stops-other-checkpoints.md) called an error damage once it had lasted for 20 s. That was harmless until `resume` began to act on `CORRUPT`.

**Fix.** Such a file is *unreadable*. The other checkpoints are still used without it, and it does not count towards `keep`, but its status stays `UNAVAILABLE`. The message says how to go back by hand.

**Test.** `folder/target_that_is_away_for_a_restart_loses_a_whole_checkpoint`, `folder/io_error_in_one_checkpoint_stops_the_others`.

**Cost.** A real bad sector in the newest checkpoint now stops a chain of jobs until somebody goes back.
