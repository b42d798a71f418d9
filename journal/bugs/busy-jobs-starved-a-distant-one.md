# Busy jobs starved a distant one (open in part)

**Showed.** Three jobs made small saves without a pause. The save of a fourth, 20 ms from the catalog, had no outcome after 60 s.

**Found by.** The outside review.

**Cause.** Every logged change swaps the one `head` key. The distant job lost each time, and tried again for ever.

**Fix.** A change that has lost four times, and for a second, writes the key `claim`. Others hold their logged changes back while they see it, for a second at most.
The next logged change removes it (`catalog/ledger/claim.rs`). No outcome rests on a claim.

A first version was undone, since with 280 jobs on an overloaded machine 3 runs of 11 had failed reads. In such a crowd every change was preceded by a claim.
Now only the losers of every 13th change may claim, and [a change that keeps losing keeps its lease](lease-lapsed-while-an-outcome-lost-races.md).

**Open.** A job that is 75 ms from the catalog each way saves, and one that is 300 ms away still starves. Its claim, read and swap take about as long as the others hold back.
A longer hold would let a claimant that dies stop every job for longer. There was no time to try one that grows with the claimant's distance.

**Test.** `servers/busy_jobs_starve_a_distant_one`, whose save took 2 to 10 s in nine runs; the tests in `claim.rs`. `servers/busy_jobs_starve_a_very_distant_one` is expected to fail.

**Cost.** A new key in the catalog, which each change reads. If a claimant dies, the next change waits a second.
