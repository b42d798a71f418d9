# A lease lapsed while its call's outcome lost races

**Showed.** With 280 jobs on an overloaded machine some reads failed, and where the error was recorded a lease had lapsed.

**Found by.** A developer.

**Cause.** By reading: nothing renewed a lease while the call recorded its outcome. In a crowd, that swap can lose for longer than the lease lasts.

**Fix.** Between two lost tries, the lease is renewed every 2 s.

**Test.** `an_outcome_that_keeps_losing_races_keeps_its_lease`.

**Cost.** A read and a write of the catalog every 2 s, for each call that keeps losing.
