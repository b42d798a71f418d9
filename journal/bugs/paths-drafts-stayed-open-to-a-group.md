# On ordinary paths, `sheaf-incomplete` stayed open to a group that had been shut out

**Showed.** A dead job left `sheaf-incomplete` in a folder of mode 2775. The owner then ran `chmod g-w`, `chmod +t` or `chgrp` on the folder. A member put a link in place of the next draft,
and MPI wrote over a private file of the owner. Without Sheaf he could have done nothing.

**Found by.** A review of the fix.

**Cause.** A directory that existed was used as it was, and its owner was checked only in a sticky folder.

**Fix.** If it lets in more than the folder does, the layer takes away others' right to write. If it cannot, or if the directory is another user's and others may not write the folder,
the file is left to MPI, with the notice. Modes and groups are compared, but not the entries of access control lists.

**Test.** `paths/former_member_writes_into_a_private_file`.

**Cost.** Such a file is not protected until the directory is removed. Nor are other members' files, once it has been closed to them.
