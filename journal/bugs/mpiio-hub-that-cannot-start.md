# A hub that could not start was offered to every later file

**Showed.** Rank 0 was short of descriptors at its first open. With all of them back, a write at another file's shared pointer failed with "Connection refused".

**Found by.** A tester of the clients.

**Cause.** The hub's address was kept before its thread had built a runtime, which needs descriptors.

**Fix.** The runtime is built first. The number by which ranks tell whether they share a machine is no longer kept either, since the same shortage falsifies it.

**Test.** `stored/hub_that_cannot_start_is_offered_for_ever`.

**Cost.** Each open reads three small entries of `/proc`.
