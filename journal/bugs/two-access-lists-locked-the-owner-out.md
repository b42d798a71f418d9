# Two access lists on the way to a file locked its owner out

**Found by.** A tester, of [the fix](access-lists-not-kept.md) that caused one of its cases.

**Showed.** `run` was shared by a default list that differed from its own. After a colleague saved `run/sea`, the owner's restart and saves gave `SHEAF_DENIED`.

**Cause.** If the closed directories on the way had different lists, the checkpoint was closed to all but its saver.

**Fix.** It gets one list, of those who can surely enter them all.

**Test.** `interfaces/two_access_lists_lock_the_owner_out`, and `behind_another_directory_only_those_are_left_who_can_enter_both`.

**Cost.** One more `getxattr` for each closed directory on the way. Not measured.
