# A delete and a tight disk left no checkpoint

**Showed.** A write after `MPI_File_delete` freed both checkpoints where one would have done, and the job died before its close.

**Found by.** A tester, which was a language model.

**Cause.** The first lack of room removed every deleted file whole.

**Fix.** Older checkpoints go first. The newest goes only if the write has failed again and nothing else was left, the oldest files first. Paths follow the same order.

**Test.** `stored/delete_and_a_tight_disk_leave_no_checkpoint`.

**Cost.** A write that does need that room is tried once more first.
