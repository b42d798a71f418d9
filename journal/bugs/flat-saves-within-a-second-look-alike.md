# Flat saves within a second look alike to `rsync`

**Showed.** If flat saves fall within one second, a repeated `rsync -aH` makes a backup whose newer checkpoints are `SHEAF_CORRUPT`.

**Found by.** A tester.

**Cause.** `rsync` compares lengths and whole seconds. It takes the backup's old `DIR/FILE` for the new one, and links the newer image to it.

**Why it stayed open for a while.** Two fixes were weighed, and not built. Waiting for the next second limits every flat file to one save a second. Setting each image's time a second past the last one's lets it run ahead of the clock
without bound, and `GoneBack::has_passed` and an edit's detection rest on that time. That could destroy a user's file, while this bug is reported by the checksums.

**Fix.** [A later time](../flat-rights.md#a-second-of-its-own), at most a day ahead. Going back no longer rests on it.

**Test.** `folder/flat_saves_within_a_second_look_alike`.
