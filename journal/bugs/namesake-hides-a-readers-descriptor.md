# Another thread's file could hide which version a reader had opened

**Showed.** `a_reader_never_keeps_a_version_that_lost_the_name_during_its_open` failed once: a reader that was overtaken in every try was let through.

**Found by.** A run of the unit tests under load.

**Cause.** Inferred by reading. An open is checked by the descriptors that are new after it. Those were told apart by number and inode, among all files of that name.
If another thread closed and deleted a namesake in another directory, MPI's open could get the same number and inode, and pass for old.

**Fix.** A descriptor is also known by its directory.

**Test.** That one, which shows it only by chance.
