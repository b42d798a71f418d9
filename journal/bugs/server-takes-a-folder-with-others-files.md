# A server takes a folder that holds other people's files

**Showed.** A new server whose `dir` was a shared folder closed that to all other users, and overwrote files whose names it uses, such as `probe`.

**Found by.** A check of the operator's tools with bad input.

**Promise.** Rows 149 and 158.

**Cause.** A folder without a stamp was refused only if it held objects.

**Fix.** Before it changes anything, a server refuses a folder without a stamp that has a name which is neither a server's nor a file system's. Hidden names pass. A stamped folder is taken as before.

**Test.** `servers/server_takes_a_folder_with_others_files`.
