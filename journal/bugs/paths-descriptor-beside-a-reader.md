# On ordinary paths, a descriptor and a reader that outlasts a save have different inodes (open)

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Showed.** A job saved a file with two names, kept a handle for reading, and opened a descriptor. The reader did not see what that wrote, and the job's next save failed with `MPI_ERR_FILE_IN_USE`.
The reader also misses a save that follows a rename of the file.

**Found by.** A tester, who attacked [the fix for parted links](paths-crash-parts-links.md).

**Cause.** The original gets its name back when the last writer ends, and the reader stays on the draft. The next writer joins that draft, and its commit takes the descriptor's change for a rival's.

**Tried.** A writer beside such a descriptor began a new draft. Its close succeeded, but the reader then missed that writer's bytes too, and nothing failed. That is worse than an error, so it was undone.
Keeping the name from the original while a reader is open would bring back three worse bugs, which that entry names.

A second try added that the reader follows the job's bytes: before each access, MPI's descriptor was pointed at the original if the draft rested, and otherwise at the draft.
That passed the three tests below. But a tester found five new bugs, all in programs that use MPI alone, so it was undone too. Their scripts, in `paths/`, must hold:

- `slow_read_mixes_in_a_rivals_save` and `reader_mixes_in_a_save_by_the_other_name`: a rival's copy back changes the original, so a reader that is on it gets parts of two versions.
- `reader_misses_a_save_after_a_dead_job`: a dead job's record passed for a rival's, and kept the reader on a draft that the writer had left.
- `reader_that_opens_late_keeps_the_old_size`: ROMIO may open the file long after `MPI_File_open`, and that descriptor was never moved.
- `crash_beside_a_reader_changes_the_owner`: an open by some ranks has to assume a descriptor, so it left a draft that it could have joined, and lost the protection against a crash.

An error in place of the old bytes is no simple way out either. The descriptor may be another rank's, or closed again before the read. All that the reader can then see is that the original has changed,
as it does after a rival's save, and that must not fail a reader: `reader_that_outlasts_a_save_sees_a_rivals` has one read on, with its own version whole. That is an argument, and such an error has not been built.

**Test.** In `paths/`: `descriptor_beside_a_reader_fails_the_next_save`, `reader_misses_a_save_beside_a_descriptor` and `reader_misses_what_follows_its_jobs_save`.

**Cost.** None, since no fix is in place.
