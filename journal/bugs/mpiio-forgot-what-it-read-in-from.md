# Under SHEAF_FROM, a first save through MPI-IO inherited from a checkpoint that was never read

**Showed.** A job restarted from checkpoint 1 of a run that then saved checkpoint 2. It changed 8 bytes, and its own checkpoint had the rest of 2.

**Found by.** The outside review.

**Cause.** Only a load through the C interface noted what it had read. An open of a draft always began from the newest.

**Fix.** Each process notes the checkpoint that it reads through an open. An open for writing begins from what any of its ranks has noted, and fails
if that has gone. One that empties the file, or joins a draft, does not need it.

No rank of the writing open need have taken part in the read, as a review of that fix found. So an open's first read also leaves a note in `.sheaf/reads/`, under the job's
random name for the file. The file's first commit removes it.

**Test.** `stored/first_save_inherits_from_a_checkpoint_never_read`, in `testing/regressions`. `stored/first_save_does_not_know_what_another_rank_read_alone` needs the note.

**Cost.** One more reduction in each open for writing, and in each read from `SHEAF_FROM`. The open and the close of a new file each list one more directory. Not measured.
The empty note for a file that is never saved stays for 60 days. An open now fails, as a save does, once the other run has dropped the checkpoint that was read.
