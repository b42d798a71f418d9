# A stranger who had made `.sheaf` swapped the image of a live save

**Showed.** In a sticky folder a stranger made `.sheaf` first. Between the owner's commit and its rename he put a turn of his own in place, and his file became `DIR/FILE`.

**Cause.** Whoever owns a directory can rename what is in it, so no look at a turn can help.

**Fix.** In a sticky folder Sheaf makes no directory below one that belongs to anybody but this user, the folder's owner or root. The job gets `SHEAF_DENIED`.

**Test.** `interfaces/stranger_who_made_the_work_directory_swaps_an_image`. In the two scripts about planted turns, root now makes `.sheaf`, so that they still reach their case.

**Cost.** One more look for each directory that is made in `.sheaf`. Not measured. Two users can no longer share a sticky folder's top by a loose umask, and need a folder each.

**Found by.** A review of the fix of [a user's flat file](flat-users-file.md).
