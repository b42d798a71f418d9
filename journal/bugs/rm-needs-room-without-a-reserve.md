# `sheaf rm` needs room in a folder that has no reserve (open)

**Showed.** In a full folder whose `.sheaf` has been deleted or was never copied, `sheaf rm` fails for lack of room. Nothing is lost.

**Found by.** A tester.

**Cause.** A removal takes the file's turn, which needs new directories. Only a job or an earlier removal makes the reserve.

**Why it is open.** Without the turn, a removal could take a checkpoint from under a save that inherits from it. A full folder does not show that no job runs, since room can return at any moment. No fix was tried.

**Test.** `folder/rm_fails_in_a_full_folder_without_a_reserve`, which is expected to fail.
