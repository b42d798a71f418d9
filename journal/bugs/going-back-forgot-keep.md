# In a folder, going back lowered `keep` in silence

**Showed.** 1 and 2 were saved, and then 3 and 4 with `SHEAF_KEEP=10`. After `sheaf rm f --after 2`, saves without that variable made 1 and 2 expire.

**Found by.** A tester of the operator's commands.

**Cause.** The number was only in descriptions, and going back removed all that had the higher one.

**Fix.** If the file keeps more than the description that it goes back to says, the command first writes and syncs the empty file `FILE.sheaf/sheaf-keep-10`.
A save takes the highest of the descriptions and such notes. If a description goes while the save looks, it lists the notes again. Removing the file removes them first.
No description is rewritten: that of the last whole checkpoint would be at risk, and would change its owner.
The note was first called `keep-N`. A user's own copy of that name then raised the number, and went with the file (`folder/copy_named_keep_is_taken_for_a_note`, by a tester).

**Test.** `folder/going_back_forgets_keep`, also with the command killed after its last removal.

**Cost.** A new name in the format, which older builds ignore. If not even the reserve gives room for it, going back fails and removes nothing.
Removing the directories by hand leaves no note, and removing all of them by hand leaves an old one to the next file of that name, which then keeps more.
So may a command that is stopped just before it writes the note, while the file is removed and made again. A `sheaf rm FILE` that is cut short may have removed only the note.
