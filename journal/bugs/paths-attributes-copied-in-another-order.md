# A file whose attributes filled their room was left to MPI

**Showed.** Under `SHEAF_PATHS` on ext4, a file with about 4 KiB of extended attributes was saved in place, with a notice of "No space left on device". A kill left half a save.

**Found by.** A tester of [the fix](paths-retry-beside-a-reader.md) that had caused it.

**Cause.** Attributes were copied in the order of their names. ext4 fills the inode first, and then one block, so in that order they need not fit.

**Fix.** They are copied in the order in which they are listed, as before.

**Test.** `paths/crowded_attributes_leave_a_save_to_mpi`.

**Cost.** None.
