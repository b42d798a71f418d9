# One member of a job array requeued all

**Showed.** The last member had no deadline, and killed its siblings when it queued itself again. Members also removed each other's file `continue`.

**Found by.** A tester, which was a language model.

**Cause.** That member's `SLURM_JOB_ID` names the whole array.

**Fix.** The script names a member by both its numbers, and gives it a file of its own in `CONTINUE_FILE`. Each also goes on if any has made `continue` while it ran.

**Test.** `slurm/one_member_of_an_array_requeues_all` and `members_of_an_array_take_each_others_sign`.

**Cost.** A member that has finished may run once more, if its siblings still use `continue`.
