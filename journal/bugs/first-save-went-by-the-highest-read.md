# Under SHEAF_FROM, a first save went by the highest checkpoint that was read, and not the last

**Showed.** A job read checkpoint 2 and then checkpoint 1. Its first save inherited from 2. If the other run had gone back to 1, the job could never save.

**Found by.** A tester of [the notes of reads](mpiio-forgot-what-it-read-in-from.md), which caused it.

**Cause.** Of a job's notes, the one with the highest checkpoint counted.

**Fix.** The notes are numbered, and the last counts. A process notes a read again if it has read another checkpoint since.

**Test.** `stored/first_save_inherits_from_the_highest_read_not_the_last`. It left [a read through an older handle](first-save-missed-a-read.md).

**Cost.** One more field in a note's name, and one more note whenever a job turns to another checkpoint. Not measured.
