# Each read from `SHEAF_FROM` lists the notes of all files and jobs (a cost that stays)

**Showed.** An 8-byte read through MPI-IO went from 2 µs to 220 µs, and to 1,536 µs beside 2,000 notes.

**Found by.** A tester of [the fix](first-save-missed-a-read.md) that made each read look at the notes.

**Cause.** All notes are in one directory. A job that only reads leaves its own, until a first save finds them 60 days old.

**Tried, and undone.** The notes were spread over 256 directories. That gained only speed, and a tester found that one read by a folder's owner, with his usual umask, then closed a directory to his team for good.

**Test.** `stored/owners_read_locks_a_colleague_out_of_sheaf_from` guards against that.

**What to do.** Delete `.sheaf/reads` while no job runs.
