# A `SHEAF_FROM` that was not there passed for an empty run

**Showed.** It was unmounted after the join, or one node lacked it. A read gave `SHEAF_NOT_COMMITTED` or `SHEAF_CORRUPT`, and a first partial save committed zeros with success.
If it was removed during a load, that gave `SHEAF_INVALID` although memory had been filled.

**Found by.** A tester.

**Cause.** Each call opened the path afresh, and believed whatever was there.

**Fix.** A process remembers the directory that it has found first (`net/os/from_folder.rs`). A bare mount point in its place is `SHEAF_UNAVAILABLE`, and a removal `SHEAF_EXPIRED`.
The root's file tells the other nodes whether it has found that folder empty, and a node that finds otherwise fails the join.

**Test.** In `folder/`: `from_that_is_unmounted_passes_for_empty`, `from_that_goes_away_is_called_invalid` and `from_that_one_node_lacks_passes_for_damage`.

**Cost.** One more look in each call on that folder, and one at the join. The root's file has one more field.

**Then.** A mount point that is bare on all nodes at the join passed for an empty run, until [that was refused too](any-directory-passed-for-a-store.md).
