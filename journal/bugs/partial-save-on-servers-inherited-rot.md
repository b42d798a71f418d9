# A partial save on servers inherited rot

**Showed.** One bit of each MiB rotted in one object. A small save succeeded, one other server was lost, and the checkpoint read as `SHEAF_CORRUPT`.

**Found by.** The outside review.

**Cause.** A confirmation reads one block of one or two parts. Only the scrub, once a day, read the rest.

**Fix.** Once all parts are confirmed, each server reads the inherited ones against their checksums, and then all are confirmed again. A damaged part is rebuilt like any that is lacking, or the save is refused. The close of a draft does the same for [all of the draft](close-committed-its-own-rotted-writes.md). Its syncs do not, and a full save inherits nothing.

**Test.** `servers/partly_rotted_disk_still_confirms` and, for a close, `stored/close_inherits_rot_that_nobody_has_seen`.

**Cost.** A partial save reads all that it inherits, with its parity, on the servers' own disks and once for each save. It waits for the slowest of them. No byte of that crosses the network. On one busy machine with six servers, a save of 4 KiB over 512 MiB took 0.25 s in place of 0.09 s (medians of five; the former is a debug build). It grows with the file.
