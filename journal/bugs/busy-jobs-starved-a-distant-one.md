# Busy jobs starve a distant one (open)

**Showed.** Three jobs made small saves without a pause. The save of a fourth, 20 ms from the catalog, had no outcome after 60 s.

**Found by.** The outside review.

**Cause.** Every logged change swaps the one `head` key. The distant job loses each time, and tries again for ever.

**Tried, and undone.** A change that had lost for a second wrote a key `claim`, and others held their changes back for a second at most. The distant save then took 3 s.
But with 280 jobs on an overloaded machine, 3 runs of 11 had failed reads, against none of 7 on the earlier build under less load. Where the error was recorded, a lease had lapsed.
A lease is not renewed while a call records its outcome, so the likely cause is a change that lost for 30 s. There was no time to learn whether the claims were to blame.

**Next.** Write a claim only where there is none, renew the lease while the outcome is recorded, and measure with hundreds of jobs.

**Test.** `servers/busy_jobs_starve_a_distant_one`, which is expected to fail.
