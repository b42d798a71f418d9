# One file that gave `EIO` stopped the other checkpoints of its file

**Showed.** With `EIO` from one description, saves, `ls`, `export`, a restart from the other checkpoint and `rm --after` all failed. `EIO` from data gave `SHEAF_UNAVAILABLE`, with no advice.

**Found by.** The outside review.

**Cause.** Every such error was taken for an outage that would pass. But it is how a bad sector, ZFS and a lost target of Lustre report damage.

**Fix.** `EIO`, `EUCLEAN` or `EBADMSG` is damage once it has lasted for 20 s while the file's directory answers. For data, that is judged when the call has run out of tries, by reading the file once more.
And an older checkpoint that cannot be inspected, for whatever reason, no longer keeps the others from expiring.

**Test.** `folder/io_error_in_one_checkpoint_stops_the_others`.

**Cost.** Each process that meets such a description waits 20 s, once. A storage target that is away for longer now gives `SHEAF_CORRUPT`, until it is back.
