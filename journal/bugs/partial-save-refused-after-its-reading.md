# A partial save on servers was refused only after its reading had ended

**Found by.** A tester, of the fix that has servers read what a save inherits.

**Showed.** Two of three servers died while the third was reading. `SHEAF_UNAVAILABLE` came after 99 s, and not within 60.

**Cause.** The save waited for every server's reading before it looked at any answer.

**Fix.** It watches the servers meanwhile. Once more are out than parity covers, it leaves the reading, and goes on as it does after any lost part.

**Test.** `outages/partial_save_is_refused_only_after_its_reading`.

**Cost.** One probe of each server every few seconds, during a long reading. If the servers come back in time, the reading begins again. Not measured.
