# One restart fails a save that waits for a dead job's room

**Showed.** A save waited for the room of a killed job's save. The catalog or the maintenance server was restarted meanwhile, and the save got `NO_SPACE` after 39 s.

**Found by.** A tester, which was a language model.

**Cause.** Maintenance counts every lease anew after either, and the save waits for 34 s.

**Fix.** The save counts too, and itself ends an attempt that has been silent for a whole lease while the catalog answered. After an outage the silent job gets a third of its lease again,
and the wait grows by the outage, up to 11 s. To wait for a whole new lease would make a refusal later than promise 7 allows.

**Test.** `servers/one_restart_fails_a_save_that_waits_for_a_dead_jobs_room`, also with `WHO=server`.

**Cost.** None.
