# Under srun, one rank's exit decided that the job had ended well

**Showed.** Ranks saved in turn, and one exited with 1. The restart read the mix, or found a deleted file gone.

**Found by.** A tester, which was a language model.

**Cause.** Without a name service nothing showed that all ranks had the layer, so the rank that led the close went by its own status.

**Fix.** A good end needs every rank's word. Such ranks meet after `MPI_Finalize`. See [the design](../the-mark.md#every-ranks-word).

**Test.** `slurm/one_ranks_exit_decides_that_the_job_has_ended_well` and `slurm/ranks_that_open_no_file_together_end_well`.

**Cost.** A job some of whose ranks lack the layer never ends well. Under srun it waits 20 s to find that out, if it has anything undecided.
