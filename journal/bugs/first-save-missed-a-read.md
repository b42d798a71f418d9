# Under SHEAF_FROM, a first save missed a read through an older handle

**Showed.** Rank 0 read checkpoint 1, rank 1 read 2, and rank 0 read 1 again through its handle. The first save inherited from 2.

**Found by.** A tester of [the numbered notes](first-save-went-by-the-highest-read.md).

**Cause.** A handle noted only its first read, and could not know that another process had noted another checkpoint since.

**Fix.** Every read from `SHEAF_FROM` looks at the notes. A new note replaces the earlier ones of its checkpoint but the first, so reads by turns leave two for each.

**Test.** `stored/first_save_misses_a_read_through_an_older_handle`.

**Cost.** One listing of `.sheaf/reads` for each such read, by one rank if the read is collective. An 8-byte read that had been read ahead took 1 µs, and takes 150 to 220 µs on a busy machine.
That time [grows with the notes of other jobs](reads-listed-all-notes.md). Reads of the job's own store are as before.
Four ranks that each make 10,000 such reads take 3.0 s in place of 0.43, with the open and the close ([measured](../cost-of-fixes.md#after-the-last-fixes)).
