# After a resume in `flat`, saves failed, or replaced the only copy of the newest

**Showed.** If the loaded checkpoint had rot in bytes that the job had not read, every save gave `CORRUPT`. And if the newest had lost only its own name for `DIR/FILE`, the save replaced that file and set none of its bytes aside.

**Found by.** The first was a known cost in [the design's entry](../resuming.md). A tester, which was a language model, saw the second.

**Cause.** Setting aside is going back, which puts the older image at `DIR/FILE` only if all of it is whole. And it moved the directory as it found it.

**Fix.** If that image is damaged, `DIR/FILE` stays until the save replaces it. A lost name is linked again before the directory is moved.

**Test.** Two tests whose names begin with `a_flat_file` in `e2e/resuming.rs`.

**Cost.** None.
