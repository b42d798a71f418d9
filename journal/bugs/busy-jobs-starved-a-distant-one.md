# Busy jobs starved a distant one

**Showed.** Three jobs made small saves without a pause. The save of a fourth, 20 ms from the catalog, had no outcome after 60 s.

**Found by.** The outside review.

**Cause.** Every logged change swaps the one `head` key. The distant job lost each time, and tried again for ever.

**Fix.** A change that has lost to four others, and for a second, writes the key `claim`. Others hold their logged changes back while they see it,
for twice as long as the claimant's last try took, and from 1 to 3 s (`catalog/ledger/claim.rs`). No outcome rests on a claim.

A first version was undone, since with 280 jobs on an overloaded machine 3 runs of 11 had failed reads. In such a crowd every change was preceded by a claim.
Now a claim stays, marked as spent, until the next 13th change, and there is no other meanwhile, and [a change that keeps losing keeps its lease](lease-lapsed-while-an-outcome-lost-races.md).

A second version held for a second, and let only the losers of every 13th change claim. A job 300 ms away each way still starved: it needs 1.2 s, and as long for each of those 13 tries.
Any hold has a limit. This one covers 750 ms each way.

In a crowd the claim was itself a race. Its key is absent only from a 13th change until the first starving caller takes it, and that is a near one.
On a loaded machine, a save from 300 ms away took 14 s beside 16 busy jobs and 47 s beside 32, and had no outcome after 100 s beside 64.
At 75 ms beside 64, the median was 38 s, against 23 s with the second version. So a caller that has lost for 5 s, and to 256 changes, now replaces a spent claim, whatever its version.
Its count then starts again. The bound in changes keeps a slow machine, on which all callers wait for long, from having a claim for each change.
Several distant jobs get in one at a time: of twelve beside 48 busy ones, ten had saved after 100 s, against none before. Without the busy jobs the last took 34 s.

**Test.** `servers/busy_jobs_starve_a_distant_one`, whose save took 2 to 10 s in nine runs; the tests in `claim.rs`. `servers/busy_jobs_starve_a_very_distant_one` and `a_very_distant_caller_gets_in_among_busy_ones` have 300 ms each way.
`servers/crowd_keeps_the_claim_from_a_distant_job` has the crowd, and showed the bug only on a loaded machine. `a_very_distant_caller_gets_in_although_near_ones_take_every_claim` always does.

**Cost.** A new key in the catalog, which each change reads. If a claimant dies, the next change waits for up to 3 s. While a distant job makes a change, the others wait for two of its round trips.
A crowd of 200 near jobs on four cores makes about 30% fewer saves since starved callers replace claims (409, 483 and 393, against 566, 701 and 535). A crowd of 32 makes as many as before.
