# A close failed after a change of rights (open in part)

**Showed.** Under `SHEAF_PATHS`, a close failed after one of three changes to its open file: root's `chgrp` to a group that the user is not in, a new attribute and then `chmod 200`,
or a large attribute in place of a large access control list. Beside a descriptor, that parted hard links too. It came with [the fix that keeps such changes](paths-close-undid-a-change-of-rights.md).

**Found by.** A tester.

**Cause.** The close could not repeat the change in its draft. It may not give that group, could not read the attribute, and set the attribute before it removed the list.

**Fix.** The owner lends himself the right to read. Attributes that grow come after the list. A draft that cannot have the group keeps the old one, and gives it and all others only the rights that both have. With a list, it gives them none.

**Test.** `paths/close_fails_after_a_chgrp` and `paths/close_fails_after_a_new_attribute`.

**Cost.** A `chmod` in the moment in which a right is lent is undone.

**Still open.** The file stays with its old group and the narrow mode, and the close gives a notice: `paths/close_undoes_a_chgrp`. Only a file that gets its inode back anyway, for a second link, keeps the group.
Doing that for every such file was tried, and [did more harm](paths-close-overwrote-the-previous-version.md).
