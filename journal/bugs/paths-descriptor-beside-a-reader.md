# On ordinary paths, a descriptor and a reader that outlasts a save have different inodes (open)

**Showed.** A job saved a file with two names, kept a handle for reading, and opened a descriptor. The reader did not see what that wrote, and the job's next save failed with `MPI_ERR_FILE_IN_USE`.

**Found by.** A tester, who attacked [the fix for parted links](paths-crash-parts-links.md).

**Cause.** The original gets its name back when the last writer ends, and the reader stays on the draft. The next writer joins that draft, and its commit takes the descriptor's change for a rival's.

**Tried.** A writer beside such a descriptor began a new draft. Its close succeeded, but the reader then missed that writer's bytes too, and nothing failed. That is worse than an error, so it was undone.
Keeping the name from the original while a reader is open would bring back three worse bugs, which that entry names.

**Test.** In `paths/`: `descriptor_beside_a_reader_fails_the_next_save` and `reader_misses_a_save_beside_a_descriptor`.
