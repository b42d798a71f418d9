# Partial saves over strands took 2.4 times the file's size

**Showed.** Ten servers had the room that docs/deploy.md asks for with `keep` 1 and a file that is saved in part. Four ranks saved the whole file, then a twelfth
of it seven times. That checkpoint took 2.41 times the room of a whole one, and the next whole save got `SHEAF_NO_SPACE`. There was no fault.
In `segments`, a checkpoint's directory likewise reached 2.1 to 2.4 times the file's size, under updates of a slab, a level or a column.

**Found by.** A tester of collective saves and restarts.

**Cause.** `due_ranges` in `core/src/layers/mod.rs` compacts a few ranges of the file in each save, and a segment is freed only as a whole. A strand has one rank's bytes
from all over the file. So no compaction frees anything until the last range has been done. Until then the image has all the strands, a second copy of
nearly every byte, and the updates on top. `Coverage::pinned_by` counts those dead bytes, but that only decides which range is next.

**Fix.** A save works out what its checkpoint will store. If that is over 1.4 times the live bytes, and a tenth is dead in gathered segments, it compacts
all that is left of those segments (`bands_to_finish`). The image is then in cells, which are freed one by one.

**Test.** `servers/partial_saves_over_strands_outgrow_the_guides_room`, and `updates_over_strands_leave_no_image_too_large`.

**Cost.** After a whole save in strands, one of the partial saves that follow may read and write most of the file.
