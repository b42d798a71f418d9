# A draft took a file that another rank was writing past Sheaf

**Showed.** A passing obstacle leaves one rank's own open to MPI, with the notice. Another rank then opens the file by itself, and begins a draft.
What the first rank writes and closes is now in that draft, and is not at the file's name if the job dies.

**Cause.** A handle that is left to MPI is in no record, often because none could be written.

**Fix.** An open [begins no draft if one of its own ranks has such a handle](opens-without-the-jobs-name.md). If other ranks have begun one, that handle's close joins it and commits it.

**Test.** `testing/regressions/paths/draft_takes_a_file_that_was_left_to_mpi`.

**Cost.** Such a close reads the job's record.

**Two more cases,** found by reading. A close that came while the other rank was still copying the file found nothing to commit, and the copy lacked its last writes.
It now waits for the job's lock. And a path with one of ROMIO's prefixes was not covered, since the prefix was given to `stat`. `paths/close_during_a_copy_is_lost` shows both.
