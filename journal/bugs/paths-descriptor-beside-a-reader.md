# On ordinary paths, a reader that outlasted its job's save read old bytes

**Showed.** A job saved a file with two names, kept a handle for reading, and opened a descriptor. The reader did not see what that wrote, and the job's next save failed with `MPI_ERR_FILE_IN_USE`.
The reader also missed a save that followed a rename of the file.

**Found by.** A tester, who attacked [the fix for parted links](paths-crash-parts-links.md).

**Cause.** The original gets its name back when the last writer ends, and the reader stayed on the draft. The next writer joined that draft, and its commit took the descriptor's change for a rival's.

**Fix.** Such a reader follows the job's bytes. Before each access its MPI's descriptor is pointed at the original if the draft rests, and otherwise at the draft (`crates/paths/src/following.rs`).
A writer beside a descriptor that can write now takes the original itself as its draft, as it would with no reader. An earlier try did only that, and the reader then missed that writer's bytes too.

**Test.** In `paths/`: `reader_misses_a_save_beside_a_descriptor`, `descriptor_beside_a_reader_fails_the_next_save` and `reader_misses_what_follows_its_jobs_save`.

**Cost.** Only for a handle that is opened for reading while its job has a draft of a file with a second hard link or another owner. It takes two more descriptors, reads the job's record at each access,
and agrees on the result in a collective one. It counts as a descriptor of the file, so a later save that cannot join its draft has [the weaker kind](paths-crash-parts-links.md#still-open).
If the last writer has neither read nor written, its close makes the copy that the reader's first access would have made.
Like any other reader of such a file, it now sees what is written by one of the other names.

Promise 13 leaves out a descriptor that is opened while the job has the file open, and three such cases still differ from plain MPI. A writer by another hard link joins the resting draft, and fails if the descriptor writes.
A descriptor that only reads sees a later save at its close. And if the file has one name and its writer has changed nothing, a reader that is left stays on the draft.
