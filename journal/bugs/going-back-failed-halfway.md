# A going back that was denied halfway kept a part of its effect

**Showed.** A job went back from 3 to 1 in a folder. Once 3 had gone, the rename of 2 was denied. The call failed, and the file had 1 and 2.

**Found by.** A tester, which was a language model.

**Cause.** The rights are checked first, but only a rename shows that it is allowed, and none was ever undone.

**Fix.** After a denial the change renames back what it has removed, the oldest first. Those directories lie in its turn, so it can bring none back once another has ended that. `sheaf rm --after` does the same.
To remove the oldest first would only have moved the case, and a crash would then leave a state that the file has never had.

**Test.** `folder/going_back_fails_halfway`.

**Cost.** A reader can see the older checkpoint as the newest for a moment. [A save or a pin between two renames](going-back-succeeded-in-part.md) still leaves a part, and so does a denial after the turn has ended.
