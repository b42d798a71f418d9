# Under SHEAF_FROM, a first save went by the highest checkpoint that was read, and not the last

**Showed.** A job read checkpoint 2 and then checkpoint 1. Its first save inherited from 2. If the other run had gone back to 1, the job could never save.

**Found by.** A tester of [the notes of reads](mpiio-forgot-what-it-read-in-from.md), which caused it.

**Cause.** Of a job's notes, the one with the highest checkpoint counted.

**Fix.** The notes are numbered, and the last counts. A process notes a read again if it has read another checkpoint since.

Still open: a process that reads again through a handle does not know that another process has noted another checkpoint meanwhile. The save then inherits from that one.
Looking at the notes in every read would cure it. But ranks that read different checkpoints side by side would then leave a note for each read. There was no time for a better design.

**Test.** `stored/first_save_inherits_from_the_highest_read_not_the_last`. `stored/first_save_misses_a_read_through_an_older_handle` shows what is left.

**Cost.** One more field in a note's name, and one more note whenever a job turns to another checkpoint. Not measured.
