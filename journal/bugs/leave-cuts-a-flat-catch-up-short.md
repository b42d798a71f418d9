# A short restart leaves a large flat file behind

**Showed.** A job died just after it had committed checkpoint 2 of a flat file, and `FILE.sheaf/.work` was then deleted, as docs/folder.md allows. The next job read all of
checkpoint 2, and left. `DIR/FILE` was still checkpoint 1. With quick reads, or with `.work` left alone, it was brought up to date.

**Found by.** A tester of collective saves and restarts, by reading.

**Cause.** `catch_up_soon` in `store/src/folder/remove.rs` works in the background, and `stage_checkpoint` first reads the whole image in one process, which takes longer than
the restart's own read. `Member::leave` in `sheaf/src/member.rs` gives such chores only `timeouts::LEAVE`. Each later restart begins that reading anew.
By reading, the same follows a power cut between the commit and the rename, and a `sheaf rm --after` that has died.

**Fix.** The leave waits for it as for a late expiry, for as long as the reading gets on. The reading stays, since no mark shows rot, and other programs read the file without checksums.

**Test.** `folder/short_restart_leaves_a_large_flat_file_behind`.

**Cost.** After such a crash, a short job leaves only when one process has read the image.
