# A short absence of the catalog failed a pin

**Showed.** With the catalog away for 10 s, `sheaf_pin` gave `SHEAF_UNAVAILABLE`.

**Found by.** A tester, which was a language model.

**Cause.** Pinning, going back and listing asked the catalog as a command does, for 4 s.

**Fix.** They wait as the opening of a save does, and commit as a save does.

**Test.** `outages/restart_of_the_catalog_fails_a_pin`.

**Cost.** None.
