# An MPI-IO job that outlived a going back mixed two states

**Showed.** A job saved `b` over `a`, the operator ran `sheaf rm --after 1`, and the job rewrote half as `c`. No call failed, and a restart read `c a`.

**Found by.** A tester, which was a language model.

**Cause.** Only the library's calls asked what the job had last saved or read. A new draft took whatever was newest.

**Fix.** Each process remembers the checkpoint that it last committed or opened. If an open begins from one that does not descend from that, its close must replace all the bytes of both. [The design](../going-back-between-opens.md) has the choices.

**Test.** `stored/mpiio_job_that_outlives_a_going_back_mixes_two_states`, `stored/close_after_going_back_inherits_nothing` and `stored/renamed_directory_is_not_taken_for_going_back`.

**Cost.** A few small collectives in each open and close, and about 200 bytes in each process for each file. An open reads the file's history if another job has changed it.
