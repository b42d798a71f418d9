# Crawling disks refuse a save in its read-back (open)

**Found by.** The simulator, in seed 111 of `crawling`.

**Showed.** Every disk is very slow, and none fails. After five rounds of "cannot confirm what it was given: it does not answer", the save is refused. Without the read-back the seed holds.

**Cause.** Not found. One guess was that a short stall drops a server's whole reading. A reading that outlasts such stalls failed in just the same way.
The read-back stays, since the loss that it prevents is worse than a refusal.

**Test.** `KNOWN_SEEDS` in `testing/sim/tests/common/known.rs`.
