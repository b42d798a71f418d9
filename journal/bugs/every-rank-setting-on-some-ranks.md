# `SHEAF_EVERY_RANK` on only some ranks corrupted the program's collectives

**Showed.** The program's own `MPI_Allreduce` of 1 + 1 gave garbage, and the job hung. Open MPI gives an exported variable to the first node only.

**Cause.** Ranks with the setting made a reduction on `MPI_COMM_WORLD` in `MPI_Init`, which the others matched with the program's first.

**Fix.** They first call the roll through the name service, and ignore the setting unless all answer within 5 s. Without a name service they meet through
`MPI_Comm_create_group`, which matches no collective call, and end the job with a message if that takes 20 s.

**Test.** `testing/regressions/paths/every_rank_setting_on_some_ranks_breaks_the_job`, and two tests of the setting in `test_paths.py`.

**Cost.** With the setting, `MPI_Init` takes about 20 ms more for each doubling of the ranks (an estimate), and needs a shared name server to answer.
Open MPI without a name service was not tried. A receive with `MPI_ANY_TAG` there might take a message of the meeting, in a job that then ends.

**Still open.** Without a name service, a rank that stalls for 20 s at the end of `MPI_Init` cannot be told from one that lacks the setting, so a right job is ended
before it begins (`late_rank_ends_a_job_without_a_name_service`). This fix brought that. Waiting on would hang the wrong job, and the old bug gave wrong sums.
