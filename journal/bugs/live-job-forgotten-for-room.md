# A job that was computing was forgotten to make room for others

**Showed.** A job saved, and computed for twelve minutes. 300 others read large attributes, and ended without leaving. Its next save got `SHEAF_PEER_LOST`.

**Found by.** A tester of [the bound on such records](jobs-that-never-left-filled-the-catalog.md), which caused it.

**Cause.** The oldest records went first, even one so small that forgetting it spared no other.

**Fix.** Of the oldest records that would free enough, the largest go first, and the rest are spared. So no job is forgotten that would have been kept before.

Still open: a live job whose record is as large as the dead ones', and older. The catalog cannot tell a job that computes from a dead one, and there was no time to give
jobs a sign of life between calls. The bound stays, since without it the whole cluster stopped for good.

**Test.** `servers/idle_job_is_forgotten_for_other_jobs`; `an_old_run_is_spared_if_forgetting_it_would_not_spare_a_larger_one`.
`servers/idle_job_with_a_large_record_is_forgotten` shows what is left.

**Cost.** While room is short, maintenance encodes the records to learn their sizes. Not measured.
