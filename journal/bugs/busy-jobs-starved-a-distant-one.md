# Busy jobs starved a distant one

**Showed.** Three jobs made small saves without a pause. The save of a fourth, 20 ms from the catalog, had no outcome after 60 s.

**Found by.** The outside review.

**Cause.** Every logged change swaps the one `head` key. The distant job lost each time, and tried again for ever.

**Fix.** A change that has lost four times, and for a second, writes the key `claim`. Others hold their logged changes back while they see it, each for a second at most.
The next logged change removes it (`catalog/ledger/claim.rs`). No outcome rests on a claim.

**Test.** `servers/busy_jobs_starve_a_distant_one`, whose save now takes about 3 s; the tests in `claim.rs`.

**Cost.** A new key in the catalog, which each change reads. If a claimant dies, the next change waits a second. Throughput with hundreds of contending jobs was not measured.
