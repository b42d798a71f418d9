# A death in the last close left a readable flat mix

**Showed.** The job died between its commit and the rename. A plain reader got the image of the close before.

**Found by.** A tester, which was a language model.

**Cause.** The guard asked about the newest checkpoint, and not about the image at the path.

**Fix.** If the newest checkpoint still claims the path, the reader gets its image. Any other older image is refused.

**Test.** `paths/death_in_the_last_close_leaves_a_readable_flat_mix`.

**Cost.** A few more looks for a plain open of a flat file.
