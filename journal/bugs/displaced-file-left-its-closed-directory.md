# A displaced file was moved out of its closed directory

**Found by.** A tester, of [the fix](flat-file-in-the-last-moment.md) that caused it.

**Showed.** The owner's file arrived at `run/f` just as a colleague's save took that name. It was moved to the top of the folder, where a stranger read it.

**Cause.** Only a turn of the owner's or root's was trusted to put a file into `run`.

**Fix.** A process puts what it has displaced itself beside the flat file. What another's turn holds goes into a new directory at the top, which is as closed as the turn.

**Test.** `interfaces/displaced_file_leaves_its_closed_directory`.

**Cost.** None.
