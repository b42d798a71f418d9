# Below two closed directories of different groups, a save shut out colleagues (open after a crash)

**Showed.** `project` was closed to all but one group, and `project/run` to all but another. Two users were in both. After one had saved there, the other's save got `SHEAF_DENIED`.

**Found by.** A tester of the fix for private files, which caused it. f2a3dec does not have it.

**Cause.** A checkpoint is built in a directory that is as closed as the way to its place. One directory cannot ask for two groups, so it is closed to both, and stays so after the commit.

**Fix.** Once the checkpoint is in its place, the directories above it keep strangers out. So its saver then gives it the rights of the innermost closed one alone.

**Open.** A job that dies within its commit leaves its turn, and perhaps its checkpoint, closed to colleagues. Two nested directories in `.sheaf` could ask for the two groups, but the outer one
would then let one whole group tamper with saves. The earlier fix stays, since without it strangers could read the checkpoint.

**Test.** `interfaces/two_groups_lock_the_owner_out`. `two_groups_and_a_crash_lock_the_owner_out` is expected to fail.

**Cost.** One look at each directory on the way, in each commit. Not measured.
