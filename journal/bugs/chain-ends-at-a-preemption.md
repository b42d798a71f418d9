# A chain ended at a preemption, or at a lowered time limit

**Showed.** The job was FAILED or TIMEOUT, with work left.

**Found by.** A tester, which was a language model.

**Cause.** The script judged by the deadline of the job's start.

**Fix.** After a failure it asks Slurm for the job's reason and time of preemption. `EndTime` would not do, since `scancel` sets that too. A first try used a bare `return`, which within a trap gives the status from before the trap, and so ended chains at their ordinary limit.

**Test.** `slurm/preemption_with_a_grace_time_ends_the_chain`, `shortened_time_limit_ends_the_chain` and `chain_of_jobs_needs_a_person`.

**Cost.** The model does not learn of a lowered limit, so the work since its last save is done again.
