# Below two closed directories of different groups, a save shuts out colleagues (open)

**Showed.** `project` was closed to all but one group, and `project/run` to all but another. Two users were in both. After one had saved there, the other's save got `SHEAF_DENIED`.

**Found by.** A tester of the fix for private files, which caused it. f2a3dec does not have it.

**Cause.** A checkpoint is built in a directory that is as closed as the way to its place. One directory cannot ask for two groups, so it is closed to both, and stays so after the commit.

**Fix.** None yet, for lack of time. The earlier fix stays, since without it strangers could read the checkpoint. The directory could be opened again once it is in its place.

**Test.** `interfaces/two_groups_lock_the_owner_out`, which is expected to fail.

**Cost.** None.
