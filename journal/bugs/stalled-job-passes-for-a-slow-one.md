# A stalled job can pass for a slow one

**Showed.** In one seed of 500 of `stalled-jobs`, a healthy job's restart took 1.09 s beside a job with a stopped rank, where 0.92 s are allowed.

**Found by.** The simulator.

**Cause.** One aggregator preempted the stalled job after 0.6 s. The other did not, and gave the healthy task a turn only by recalling one, after a second. By reading, the first preemption freed the leader's memory, so the second aggregator got a late answer and took the job for slow. The rule for that has not changed since 0.3.0.

**Fix.** None yet.

**Test.** The simulator allows it in one seed of a thousand, and in one more.

**Cost.** None.
