# The simulator wanted a restart to publish a checkpoint that had rotted

**Found by.** The simulator: seeds 1198 and 3735 of `flat`.

**Showed.** "DIR/FILE is not the newest checkpoint in the end". A save had committed, and died before its image had the file's name. No rank saw it succeed.
Then its checksums rotted, and every restart refused to publish the image.

**Cause.** The check was wrong, and Sheaf right. A restart [now reads the image first](going-back-to-a-rotten-checkpoint.md), since other programs read it unchecked.
A damaged file costs its checkpoint (promise 10), but the check allowed that only for a missing file.

**Fix.** It allows it for rot too. At every moment the file must still be one whole checkpoint, and at least the last that succeeded.

**Test.** The scenario `rotten-restart`. It also demands what nothing in the simulator did before: that a restart does not publish a damaged checkpoint.

**Cost.** None.
