# Silent connections made saves fail

**Showed.** Another user held 5,000 silent connections to each port. Saves failed with `SHEAF_UNAVAILABLE` after 31 s.

**Found by.** The outside review.

**Cause.** Each got half a second in one of 512 places, so an honest dial waited in the backlog for longer than its limit.

**Fix.** While all places are taken, a caller that has not sent the first message of a handshake makes way after 50 ms. A flood of callers
that do send it got the full grace until [a later fix](flood-of-handshakes.md).

**Test.** `interfaces/idle_connections_fail_a_save`.

**Cost.** In a crowd, an honest caller that stalls for 50 ms before its first message has to dial again.
