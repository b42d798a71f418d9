# Each read from `SHEAF_FROM` listed the notes of all files and jobs

**Showed.** An 8-byte read through MPI-IO went from 2 µs to 220 µs, and to 1,536 µs beside 2,000 notes.

**Found by.** A tester of [the fix](first-save-missed-a-read.md) that made each read look at the notes.

**Cause.** All notes were in one directory. A job that only reads leaves its own, until a first save finds them 60 days old.

**Fix.** They are spread over 256 directories, by job and file. A read still makes one listing, which now has about 8 of 2,000 notes. So the growth is 256 times slower, and has not stopped.
A directory for each job and file would stop it. But each would take a block, its removal would race with a new note, and a first save would have to list them all.

**Test.** `stored/reads_list_the_notes_of_all_jobs`.

**Cost.** Up to 256 directories stay in `.sheaf/reads`. A first save clears old notes only from its own, so they stay longer. A small read still takes about 260 µs more than before both fixes ([measured](../cost-of-fixes.md#after-the-last-fixes)).
