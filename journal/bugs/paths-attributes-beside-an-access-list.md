# Crowded attributes beside an access control list left a save to MPI

**Showed.** As in [the earlier bug](paths-attributes-copied-in-another-order.md), if the file had an access control list, or its folder a default one.

**Found by.** A tester of that fix.

**Cause.** The list was copied last, so small attributes took its place in the inode. And a list that the new file had inherited was removed only after the attributes.

**Fix.** An inherited list goes first. The file's own cannot be set before the group is, so one of the same length, which lets in only the owner, keeps its place in the order.

**Test.** `paths/attributes_beside_an_access_list_leave_a_save_to_mpi`.

**Cost.** One or two more calls for each draft or copy.
