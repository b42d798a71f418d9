# A disk that dropped new writes confirmed a partial save

**Showed.** One disk spoiled every newly allocated block. A save of 16 MiB of 96 succeeded, and after the loss of one other server it read as `SHEAF_CORRUPT`.

**Cause.** A confirmation read only from the part that had gone longest without a look, which is an inherited one. The sync of a new part counted as a look.

**Fix.** It also reads from the newest part that has never been read. An error there has every part read, as before. This is a sample: a disk that spoils only some new blocks is found by the scrub, or by the next save that inherits them.

**Test.** `servers/disk_that_drops_new_writes_still_confirms`.

**Cost.** One trailer and one block more for each server in a save; not measured.

**Found later, by a review of the fix.** The new part was not read if one attempt had written both. But a file that is open through MPI-IO is one attempt, for hours. A disk that began to drop
writes after two syncs confirmed the close, and one loss destroyed the file. Now it is always read: `servers/disk_that_drops_new_writes_confirms_a_close`.
