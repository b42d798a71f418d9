# After one failed write, a flat save needed room for two images

**Showed.** In a folder with room for one new image and not two, a write that failed once or hung gave `SHEAF_NO_SPACE`.

**Cause.** Such an image is [copied before it is sealed](flat-late-write.md), and the first was freed only afterwards.

**Fix.** If the copy finds no room, it is made again from the end, in 64 parts, and the first image is cut short after each. If that fails too, the save gets `SHEAF_NO_SPACE`.

**Test.** `folder/flat_save_needs_room_twice_after_a_failed_write`.

**Cost.** In such a folder the copy is begun twice. Not measured. On Lustre the save still fails if the hung writer is another process on the coordinator's node.

**Found by.** A review of the fix.
