# Bringing a reader back after a failed close could stop all saves, or undo what the user had done

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Showed.** Under `SHEAF_PATHS`, a job with a reader or a descriptor of the file had a failed close, and opened the file again. All four came with [an earlier fix](paths-failed-close-strands-a-reader.md).

- The close had failed on a full disk. With room for a save but not for a copy of the failed draft, every later open failed.
- An attribute that was set on the file between the two saves was lost.
- A draft that the user moved away, or to the file's name, during that copy was overwritten with the previous bytes.
- Another job's commit during that copy failed the open.

**Found by.** A tester of that fix.

**Cause.** The open insisted on the copies, compared only mode, owner and group, and counted the draft's links only before the copy.

**Fix.** Only the first open that cannot make the copies fails, and it says that the reader must be opened again. The next tries once more and goes on. None fails if the file has been replaced.
The old inode is left alone if its attributes or access control list differ from the file's, or if it has another name after the copy.

**Test.** `paths/retry_beside_a_reader_needs_room_for_the_failed_draft`, and `paths/retry_beside_a_reader_undoes_others_changes` for the other three.

**Cost.** In these cases the reader stays on the failed draft. On such a disk, one open still fails that f2a3dec would let through.
