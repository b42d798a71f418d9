# `SHEAF_EVERY_RANK` on only some ranks corrupted the program's collectives

**Showed.** The program's own `MPI_Allreduce` of 1 + 1 gave garbage, and the job hung. Open MPI gives an exported variable to the first node only.

**Found by.** The outside review.

**Cause.** Ranks with the setting made a reduction on `MPI_COMM_WORLD` in `MPI_Init`, which the others matched with the program's first.

**Fix.** They first call the roll through the name service, and ignore the setting unless all answer within 5 s. Without a name service they meet through
`MPI_Comm_create_group`, which matches no collective call, and end the job with a message if that takes longer than a late rank is given.

**Test.** `testing/regressions/paths/every_rank_setting_on_some_ranks_breaks_the_job`, and two tests of the setting in `test_paths.py`.

**Cost.** With the setting, `MPI_Init` takes about 20 ms more for each doubling of the ranks (an estimate), and needs a shared name server to answer.
Under Open MPI, [a program could receive a message of the meeting](any-tag-takes-the-layers-message.md).

**A review of the fix** found that the limit, then 20 s, ended a right job whose rank had stalled (`late_rank_ends_a_job_without_a_name_service`).
It is now `SHEAF_LATENESS`, with a warning after 20 s. So a job with a wrong setting ends after ten minutes.

**Still open.** The library still exits in that job (`every_rank_setting_ends_a_job_without_a_name_service`). MPI has no way to leave `MPI_Comm_create_group`, so the other choice is to hang.
Each call that could be given up is either a collective or a message, which a rank without the setting may take for its own, as in the old bug.
