# A `sheaf rm --after` that had lost its turn marked later images as removed

**Found by.** The simulator: seed 857 of `flat`.

**Showed.** The command hung in its turn, and a job saved twice meanwhile. Later the newest directory was removed by hand. Every save then got `SHEAF_CONFLICT`, as if `DIR/FILE` were a stranger's. Nothing was lost.

**Cause.** [Images are now marked before they are removed](going-back-left-an-image-unmarked.md). Losing the turn stops a removal, but not a mark, so the command marked whatever was there when it woke.

**Fix.** It lists the images, whose names are those of their attempts, and marks them only if it still has the turn after that.

**Test.** The scenario `late-going-back`.

**Cost.** One more look for each command.

**Left**, by reading. If the command dies between marking and removing, the images stay marked. If one becomes `DIR/FILE` again and its directory is removed by hand, the save is refused in the same way.
