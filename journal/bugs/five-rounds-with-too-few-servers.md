# A save tried five rounds with too few servers

**Showed.** With one of three servers dead and another taking 18 s for each sync, a save got `SHEAF_UNAVAILABLE` after 93 to 95 s.

**Found by.** The outside review.

**Cause.** The slow disk counts as hung after 4 s. Each round gave it up, waited until it was back, and rebuilt its parts onto it.
A rebuild counts as progress, and five such rounds were made however long they took.

**Fix.** A call is refused once every round for 24 s has lost parts while more servers were out than parity covers.

Waiting 40 s for the slow disk would let this save succeed. But a disk that has really hung would then be waited for as long,
and such refusals have only 4 s to spare. That was only reasoned about.

**Test.** `testing/regressions/outages/slow_syncs_refused_late.py`.

**Cost.** With too few servers, a long save that loses parts in two rounds in a row is refused, although a third might have succeeded.
