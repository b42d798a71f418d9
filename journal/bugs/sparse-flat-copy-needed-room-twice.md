# After one failed write, a sparse flat image still needed room twice

**Found by.** A tester, of [the earlier fix](flat-copy-needed-room-twice.md).

**Showed.** 40 MiB of bytes, far apart, gave `SHEAF_NO_SPACE` in a folder with room for 2.5 images.

**Cause.** The size of a part counted holes, so the whole image was one part.

**Fix.** Parts are cut by the windows that have bytes. The copy still needs spare room for one part, which is at least four windows.

**Test.** `folder/sparse_flat_save_needs_room_twice_after_a_failed_write`.

**Cost.** 16 bytes of memory for each window, during such a copy.
