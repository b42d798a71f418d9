# Under SHEAF_FROM, a first save through MPI-IO inherited from a checkpoint that was never read

**Showed.** A job restarted from checkpoint 1 of a run that then saved checkpoint 2. It changed 8 bytes, and its own checkpoint had the rest of 2.

**Cause.** Only a load through the C interface noted what it had read. An open of a draft always began from the newest.

**Fix.** Each process notes the checkpoint that it reads through an open. An open for writing begins from what any of its ranks has noted, and fails
if that has gone. One that empties the file, or joins a draft, does not need it.

Still open: if no rank of the writing open has taken part in a read, nothing tells it. That needs a note in the store that lasts as long as the job, and has not been tried.

**Test.** `stored/first_save_inherits_from_a_checkpoint_never_read`, in `testing/regressions`. `stored/first_save_does_not_know_what_another_rank_read_alone` shows what is left.

**Cost.** One more reduction in each open for writing. An open now fails, as a save does, once the other run has dropped the checkpoint that was read.
