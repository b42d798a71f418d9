# One purged file blocked every later rewrite through MPI-IO

**Showed.** A data file of the newest checkpoint was purged. Every open for writing then failed, also one that went on to empty the file, as HDF5 does.

**Found by.** The outside review.

**Cause.** An open links all that its draft inherits, before it can know what will be needed.

**Fix.** For a writer, an empty file takes the place of each that is lost. That looks like a file which was cut short: a read of it gives `SHEAF_CORRUPT`, and so does a close that would inherit it.

**Test.** `stored/damaged_checkpoint_blocks_every_rewrite`.

**Cost.** A job that only updates such a file learns of the damage at its first read or at its close, and no longer at the open.

A [lost manifest or description](lost-description-blocks-a-rewrite.md) needed more.

**Attacked.** After such an open a job read, resized, appended, piled up layers and opened the file again. No read or close took the lost bytes for zeros,
and a job that overwrote them all succeeded: `stored/close_commits_what_a_purge_has_taken`.
