# The first fix for arrays ended two kinds of chain

**Showed.** A chain that a member had submitted requeued that member. A model that only opens `continue` ended after two jobs.

**Found by.** A tester, which was a language model.

**Cause.** `sbatch` passes the array's variables on. To open a file that exists changes none of its times.

**Fix.** The script asks Slurm for its own name. Whoever finds `continue` renames it, and each chain looks whether that has happened while it ran.

**Test.** `slurm/chain_that_an_arrays_member_submits_requeues_that_member` and `arrays_member_that_opens_continue_ends_after_two_jobs`.

**Cost.** None.
