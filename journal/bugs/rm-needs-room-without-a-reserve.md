# `sheaf rm` needs room in a folder that has no reserve (open)

**Showed.** In a full folder whose `.sheaf` has been deleted or was never copied, `sheaf rm` fails for lack of room. Nothing is lost.

**Found by.** A tester.

**Cause.** A removal takes the file's turn, which needs new directories. Only a job or an earlier removal makes the reserve.

**Why it is open.** Without the turn, a removal could take a checkpoint from under a save that inherits from it. A full folder does not show that no job runs, since room can return at any moment. Two ways to make room first were weighed, and not built. Deleting some of the file's own bytes happens before
the turn, so it damages a checkpoint that a save may inherit from, or that the command then finds it must keep. Going on without a turn because `.sheaf` is absent races with a job that joins as soon as the first
bytes are freed. Both can lose data, and the bug loses none.

**Test.** `folder/rm_fails_in_a_full_folder_without_a_reserve`, which is expected to fail.
