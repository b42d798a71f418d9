# A `SHEAF_FROM` that got its first file during the join failed it

**Showed.** It was empty when rank 0 looked, and not when a later node did. The join gave `SHEAF_INVALID`.

**Found by.** A tester, of the check that all nodes see one `SHEAF_FROM`.

**Cause.** Each node looks once, at its own time.

**Fix.** The root's file also has that directory's inode and time of birth. If those agree, the nodes see one folder.

**Test.** `folder/from_that_gets_its_first_file_splits_the_join`.

**Cost.** One more look at the join.
