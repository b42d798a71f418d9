# `sheaf rm` and reads failed in a full folder

**Showed.** With about 20 jobs in a full folder, `sheaf rm --after` and an MPI-IO read gave `ENOSPC`.

**Cause.** Running jobs shared the last of the reserve with `sheaf rm`, and used it up, one outcome at a time. And `rm` drew on it only for its first step.

**Fix.** The reserve has 16 more files, which only `sheaf rm` may use, for any of its steps.

**Test.** `folder/running_jobs_leave_rm_no_room`, and `runs_that_have_begun_leave_room_for_a_removal` in `sheaf-store`.

**Cost.** The reserve takes 1.25 MiB in 80 files, where it took 1 MiB in 64.

**Still open,** for lack of time. A read by several ranks records its outcome, and an open through MPI-IO makes a draft. No reserve outlasts a program that takes whatever is freed,
so both must learn to do without writing: `folder/reads_fail_once_the_reserve_is_spent`. A program that takes the room between two steps of `rm`, every time, would defeat that too.

**Weighed, not built.** A lone rank already reads without a record. Several cannot just do the same: one that loses its coordinator takes its outcome from the folder, and would fail a read that the others were told
had succeeded. A spare success, written at the join, cannot name the checkpoint that was read. What is left is to warn all ranks of a success, as `refusal.rs` does of a failure. That changes the protocol, and does
nothing for a job that has yet to join, or for the draft of an MPI-IO open.

**Found by.** The recorded check.
