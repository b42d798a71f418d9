# A job that was computing was forgotten to make room for others

**Showed.** A job saved, and computed for twelve minutes. 300 others read large attributes, and ended without leaving. Its next save got `SHEAF_PEER_LOST`.

**Found by.** A tester of [the bound on such records](jobs-that-never-left-filled-the-catalog.md), which caused it.

**Cause.** The oldest records went first, even one so small that forgetting it spared no other.

**Fix.** Of the oldest records that would free enough, the largest go first, and the rest are spared. So no job is forgotten that would have been kept before.

A live job whose record was as large as the dead ones' was still forgotten. But a record is large only for the arrays and attributes in the outcome of its last read.
Now only that outcome is forgotten, and the job can go on.

The catalog cannot tell a job that computes from a dead one. So a live job is still forgotten if some 80,000 others end without leaving between two of its calls.
The bound stays, since without it the whole cluster stopped for good.

**Test.** `servers/idle_job_is_forgotten_for_other_jobs`; `an_old_run_is_spared_if_forgetting_it_would_not_spare_a_larger_one`.
`servers/idle_job_with_a_large_record_is_forgotten`.

**Cost.** While room is short, maintenance encodes the records to learn their sizes. Not measured.
